#include "larkspur/sockets.hpp"

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <csignal>
#include <cstring>

#include "base/error.hpp"
#include "larkspur/clock.hpp"

namespace nearwire::larkspur {

using base::check;

Endpoint::Endpoint(const std::string& address, const std::string& port) : text_(address + " port " + port) {
  addrinfo hints{};
  hints.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV;
  hints.ai_socktype = SOCK_STREAM;
  addrinfo* found = nullptr;
  if (getaddrinfo(address.c_str(), port.c_str(), &hints, &found) != 0) {
    base::fail("{} is not a numeric address and port", text_);
  }
  size_ = found->ai_addrlen;
  std::memcpy(&storage_, found->ai_addr, size_);
  freeaddrinfo(found);
}

void prepare_for_sockets() {
  if (std::signal(SIGPIPE, SIG_IGN) == SIG_ERR) base::fail_errno("ignore SIGPIPE");
  rlimit limit{};
  check(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

void set_option(int socket, int level, int option, int value) {
  check(setsockopt(socket, level, option, &value, sizeof value), "setsockopt {}", option);
}

base::Descriptor open_socket(const Endpoint& endpoint, int flags) {
  const int family = endpoint.address()->sa_family;
  base::Descriptor opened(check(socket(family, SOCK_STREAM | SOCK_CLOEXEC | flags, 0), "socket"));
  set_option(opened.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  return opened;
}

base::Descriptor listen_at(const Endpoint& endpoint, int flags, bool shared) {
  base::Descriptor listener = open_socket(endpoint, flags);
  set_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (shared) set_option(listener.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  check(bind(listener.get(), endpoint.address(), endpoint.size()), "bind to {}", endpoint.text());
  check(listen(listener.get(), SOMAXCONN), "listen at {}", endpoint.text());
  return listener;
}

int wait_for_events(int epoll, std::span<epoll_event> events, int64_t deadline) {
  const int capacity = static_cast<int>(events.size());
  int count = 0;
  if (deadline == kNever) {
    count = epoll_wait(epoll, events.data(), capacity, -1);
  } else {
    const timespec timeout = time_until(deadline);
    count = epoll_pwait2(epoll, events.data(), capacity, &timeout, nullptr);
  }
  return count < 0 && errno == EINTR ? 0 : check(count, "epoll_wait");
}

}  // namespace nearwire::larkspur
