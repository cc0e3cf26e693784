#pragma once

#include <sys/socket.h>

#include <functional>
#include <string_view>

#include "base/error.hpp"
#include "bench/asker/options.hpp"

namespace nearwire::bench {

// Prints {"ready":true} once its connections are made and used, then takes Larkspur's control lines.
void ask(const AskerOptions& options);

// Answers echo askers that have the same seed and sizes, for ever.
void answer(const AskerOptions& options);

// Takes `bytes` off the front of `expected`, or throws.
inline void consume(std::string_view& expected, std::string_view bytes) {
  if (!expected.starts_with(bytes))
    base::fail("wrong bytes, with {} of the message to come", expected.size());
  expected.remove_prefix(bytes.size());
}

// Does `work`. An exception ends the process without unwinding it, since other threads may be blocked for
// good.
void or_exit(const std::function<void()>& work);

// The port that `name`, getsockname or getpeername, gives.
uint16_t port_of(int socket, int (*name)(int, sockaddr*, socklen_t*));

}  // namespace nearwire::bench
