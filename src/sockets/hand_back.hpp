// Hand-back: puts bytes at the front of a TCP socket's receive queue, so that a holder who cannot see a ring
// reads them from the kernel. The peer notices nothing but a few lost packets.
#pragma once

#include <cstddef>
#include <functional>
#include <string_view>

namespace nearwire::sockets {

// The most that a receive queue may hold afterwards.
inline constexpr size_t kLargestReceiveQueue = size_t{64} << 20;

// Blocks for some milliseconds, in which no other holder may use the socket. Calls `done` as soon as they
// may again. The stream's positions (wire/positions.hpp) are what they were once `bytes` have been read.
// An `error` other than 0 leaves the socket closed, with EPIPE pending if that is it, and else ECONNRESET.
// On any failure it resets the connection at both ends, and throws.
void hand_back(
    int socket, std::string_view bytes, int error = 0, const std::function<void()>& done = [] {});

}  // namespace nearwire::sockets
