// Socket options and queries that throw when the kernel refuses.
#pragma once

#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/error.hpp"

namespace nearwire::sockets {

template <typename T = int>
T get_option(int socket, int level, int name) {
  T value{};
  socklen_t size = sizeof value;
  base::check(getsockopt(socket, level, name, &value, &size), "cannot read socket option {}/{}", level, name);
  return value;
}

template <typename T>
void set_option(int socket, int level, int name, const T& value) {
  base::check(setsockopt(socket, level, name, &value, sizeof value), "cannot set socket option {}/{}", level,
              name);
}

// For requests such as FIONREAD.
inline uint32_t query(int socket, unsigned long request) {
  int value = 0;
  base::check(ioctl(socket, request, &value), "the socket refused request {:#x}", request);
  return value;
}

}  // namespace nearwire::sockets
