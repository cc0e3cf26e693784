#pragma once

#include <sys/socket.h>

#include <functional>
#include <string_view>

#include "base/error.hpp"
#include "bench/asker/options.hpp"

namespace nearwire::bench {

// Asks for the time given. Prints {"ready":true} after the warm-up and a Larkspur report after each window.
void ask(const AskerOptions& options);

// Answers one echo asker that has the same options, until it leaves.
void answer(const AskerOptions& options);

// Takes `bytes` off the front of `expected`, or throws.
inline void consume(std::string_view& expected, std::string_view bytes) {
  if (!expected.starts_with(bytes))
    base::fail("wrong bytes, with {} of the message to come", expected.size());
  expected.remove_prefix(bytes.size());
}

// Runs `work` for each number below `count` at once, 0 in this thread. An exception ends the process.
void in_threads(size_t count, const std::function<void(size_t)>& work);

// The port that `name`, getsockname or getpeername, gives.
uint16_t port_of(int socket, int (*name)(int, sockaddr*, socklen_t*));

}  // namespace nearwire::bench
