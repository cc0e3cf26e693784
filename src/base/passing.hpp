// Messages with descriptors over Unix sockets. As with system calls, a failure is -1 with errno set.
#pragma once

#include <sys/socket.h>
#include <sys/types.h>
#include <sys/un.h>

#include <cstddef>
#include <span>
#include <string_view>
#include <vector>

#include "base/descriptor.hpp"

namespace nearwire::base {

inline constexpr size_t kMostDescriptors = 253;  // in one message: the kernel's SCM_MAX_FD

// A path, or an abstract name with its leading zero byte. Throws if it is too long.
class UnixAddress {
 public:
  explicit UnixAddress(std::string_view name);

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address_); }
  [[nodiscard]] socklen_t size() const { return size_; }

 private:
  sockaddr_un address_{};
  socklen_t size_;
};

// Never raises SIGPIPE.
ssize_t send_message(int socket, std::span<const std::byte> message, std::span<const int> descriptors = {},
                     int flags = 0);

// Appends the descriptors that came with the message, which close on exec.
ssize_t receive_message(int socket, std::span<std::byte> message, std::vector<Descriptor>& descriptors,
                        int flags = 0);

// The same for a socket of datagrams or packets, without waiting. A message with more than `most` descriptors
// fails with ETOOMANYREFS and stays in the socket, since closing a stranger's descriptor can block for ever.
// Up to `most` of them are appended even then.
ssize_t receive_untrusted(int socket, std::span<std::byte> message, std::vector<Descriptor>& descriptors,
                          size_t most);

}  // namespace nearwire::base
