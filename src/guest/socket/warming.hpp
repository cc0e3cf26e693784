// What a message on a quiet connection touches. See sys/warming.hpp.
#pragma once

#include "guest/socket/socket.hpp"
#include "guest/sys/warming.hpp"

namespace nearwire::guest {

// For a short call and its upkeep.
inline void warm_socket(const Socket& socket) {
  warm_bytes<4 * kLineBytes>(&socket);
  warm(socket.flow);
}

// The lowest free chunks go first, so a quiet channel's message lies at the start of its pool.
inline void warm_channel(const channel::Channel& shared) {
  warm_line(&shared.header);
  warm_bytes<channel::kChunkBytes>(shared.pool);
}

}  // namespace nearwire::guest
