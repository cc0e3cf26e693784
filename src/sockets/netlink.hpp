#pragma once

#include <libmnl/libmnl.h>

#include <functional>
#include <memory>
#include <vector>

namespace nearwire::sockets {

// A netlink socket. It belongs for good to the network namespace that the constructing thread is in, and
// keeps that namespace alive.
class Netlink {
 public:
  using Visitor = std::function<void(const nlmsghdr&)>;

  explicit Netlink(int protocol);

  [[nodiscard]] int descriptor() const { return mnl_socket_get_fd(socket_.get()); }

  // Sends `size` bytes of requests, of which one asks for an acknowledgement or a dump, and shows `visit`
  // each message of the answer. Returns 0 or the kernel's errno.
  int ask(const void* requests, size_t size, const Visitor& visit = {});
  // Sends `size` bytes of requests that ask for no acknowledgement. Returns the errno of each that failed.
  std::vector<int> tell(const void* requests, size_t size);

 private:
  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
};

}  // namespace nearwire::sockets
