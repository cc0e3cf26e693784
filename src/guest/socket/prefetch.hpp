// Among thousands of connections, a socket's state is rarely in the cache, and its shared words were last
// written on another core. A call that met those misses one after another would spend most of its time on
// them.
#pragma once

#include "guest/link/session.hpp"

namespace nearwire::guest {

template <typename T>
void prefetch_whole(const T& object) {
  for (size_t at = 0; at < sizeof object; at += 64)
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + at, 1);
}

// The private memory that a read or a write touches.
inline void prefetch_socket(const Socket& socket) {
  prefetch_whole(socket);
  __builtin_prefetch(&record_of(socket), 1);
}

// Needs no lock: see Mapping.
inline void prefetch_for_write(const Socket& socket) {
  const channel::Slot* slot = socket.slot.load();
  if (slot == nullptr) return;
  prefetch_socket(socket);
  __builtin_prefetch(slot, 1);
  __builtin_prefetch(socket.mapping->shared->free_chunks, 1);
  __builtin_prefetch(&socket.mapping->their_doorbell());
}

}  // namespace nearwire::guest
