// What a writer does when its ring is full, or closed because its reader is behind on TCP.
//
// TCP takes megabytes before the peer reads, and programs rely on that, so the answer by default is to spill
// into TCP. But a writer that is merely faster than its reader would then never return to the ring. So a
// writer that has seen its reader make progress at that very moment is paced instead: it blocks, or gets a
// short write, as if the send buffer were full. A reader that stalls, or only trickles, ends the pacing.
//
// An event loop whose peer has been reading promptly is paced from the start, and in a small window. Its
// large messages then pass through a few chunks that stay in the cache, and the pool stays small. Every pause
// costs two wake-ups, though, so a write may go past its window in the pool's first few blocks, which the
// channel's connections share. If its reader stalls, it gets the whole ring before it spills.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

inline constexpr uint32_t kRingBytes = 1U << 20;
inline constexpr int64_t kStall = 20 * kMillisecond;

enum class Pace {
  kRetry,  // something has changed
  kHold,   // wait for room, until `stall_at`
  kSpill,
};

// For one record of a large write, which may get only so far ahead of its reader. With the sending lock, and
// a slot.
channel::Writer::Draft reserve_in_window(Socket& socket, uint32_t length);

// With the sending lock, and a slot. Waits for a fraction of a millisecond, and rarely for a few.
Pace pace(Socket& socket, bool ring_is_open, bool may_block, size_t write_size);

// Likewise.
void await_open_ring(Socket& socket);

inline bool waits_for_room(const Socket& socket) {
  return socket.watches != nullptr || socket.polled_for_room;
}

// A program that polls and then makes a blocking write counts on that write not to block, and may stop
// reading if it does. So it is paced by its next poll instead. After such a write, with the sending lock and
// a slot. True if the socket is now throttled.
bool throttle_early(Socket& socket);

inline int64_t stall_at(const Socket& socket) {
  return socket.out.pacing.progress_at + kStall;
}

// Whether a held writer should try again. Needs no lock.
inline bool hold_is_over(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr) return true;
  const channel::Tail tail{socket.outgoing(*slot).tail.load()};
  return !tail.writer_waits() || tail.sealed() || rough_now() >= stall_at(socket);
}

// Whether the socket is to look unwritable, whatever the kernel says.
inline bool is_throttled(Socket& socket) {
  if (!socket.throttled.load()) return false;
  if (!hold_is_over(socket)) return true;
  socket.throttled.store(false);
  return false;
}

}  // namespace nearwire::guest
