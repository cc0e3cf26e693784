// Ordinary socket set-up. Each function throws on failure.
#pragma once

#include <sys/epoll.h>
#include <sys/socket.h>

#include <span>
#include <string>

#include "base/descriptor.hpp"

namespace nearwire::larkspur {

// A numeric IPv4 or IPv6 address with a port.
class Endpoint {
 public:
  Endpoint(const std::string& address, const std::string& port);

  const sockaddr* address() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  socklen_t size() const { return size_; }
  const std::string& text() const { return text_; }

 private:
  sockaddr_storage storage_{};
  socklen_t size_;
  std::string text_;
};

// Ignores SIGPIPE, and raises the limit on descriptors as far as it goes.
void prepare_for_sockets();

void set_option(int socket, int level, int option, int value);

// Both turn Nagle's delay off; accepted sockets inherit that. `flags` are for socket(2).
base::Descriptor open_socket(const Endpoint& endpoint, int flags);
// With `shared`, several listeners divide the connections to one port.
base::Descriptor listen_at(const Endpoint& endpoint, int flags, bool shared = false);

// Returns how many events an epoll set has by `deadline`; none if a signal or a freeze comes first.
int wait_for_events(int epoll, std::span<epoll_event> events, int64_t deadline);

}  // namespace nearwire::larkspur
