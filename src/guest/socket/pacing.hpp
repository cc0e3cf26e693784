// Flow control: what a writer does when its ring is full, or is shut because its reader is behind on TCP.
//
// It spills into TCP. The kernel then decides when the socket is full, so a socket takes all that TCP's
// would, and a ring's worth more. Where the program has sized its buffers, the ring is a small part of that
// size.
//
// But a stream that is faster than its reader would then never come back to the ring. So a bulk stream is
// held for its reader: it looks unwritable, and a write gets EAGAIN or sleeps, as if the send buffer were
// full. A stream is bulk once it has lately written more than TCP's buffers hold, so a burst that TCP would
// take is never held. A hold lasts kLongestStall at most. If the reader has not kept up by then, the stream
// stays on TCP for a while, which doubles each time.
//
// A hold begins at the end of a write. So a socket that looks writable always takes the next one, and a call
// that does not block never waits, for its reader or for the agent.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// How far a writer may be ahead of its reader on the ring, so that one slow connection leaves chunks for the
// others.
inline constexpr uint32_t kRingBytes = 1U << 20;
inline constexpr int64_t kLongestStall = 20 * kMillisecond;
// A blocking write with more left than TCP's buffers hold would sleep there too. So it can wait for a reader
// that takes large pieces with pauses between them.
inline constexpr int64_t kLongestStallInLongWrite = 200 * kMillisecond;

// These need no lock.

inline int64_t stall_at(const Socket& socket) {
  return socket.pacing.held_until.load();
}

// Whether the socket is to look unwritable, whatever the kernel says.
inline bool is_throttled(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr || stall_at(socket) == 0) return false;
  const channel::Tail tail{socket.outgoing(*slot).tail.load()};
  return tail.writer_waits() && !tail.sealed() && rough_now() < stall_at(socket);
}

// The rest need the sending turn, and a slot.

// Sets `Sending::limit` from the socket's options.
void load_ring_limit(Socket& socket);
// The count of bytes given to TCP has been read from the kernel, and has risen by this much.
void note_recount(Socket& socket, uint32_t rise);

// Before a write. Ends a hold that is over, and returns whether one goes on.
bool review_hold(Socket& socket);
// Begins a hold, if the stream is bulk and the ring has too little room or is shut. `still_to_write` is what
// a blocking call has left. False if there is no hold, either because none is allowed or because none is
// needed.
bool begin_hold(Socket& socket, size_t still_to_write);
// Before bytes go to TCP that the ring would have taken if it could.
void note_spill(Socket& socket);

// Before a spill of `bytes`. The kernel grows a send buffer with the traffic that it carries, so after
// traffic on a ring the buffer may be smaller than TCP's would be by now. This gives it its greatest size,
// once that may matter.
void widen_send_buffer(Socket& socket, size_t bytes);

// Asks the agent for more of the pool, if that is due. `lacking` bytes of a burst have found no room in it,
// of which earlier calls were told of `noted`. Never waits.
void ask_for_more_room(Mapping& mapping, size_t lacking = 0, size_t noted = 0);

// A write has found the pool empty, with `lacking` bytes to go.
void note_empty_pool(Socket& socket, size_t lacking);
// A write of `bytes` spills without trying the pool, because the ring is still closed. If an empty pool
// closed it, these bytes are part of the burst that the pool should have held.
void note_rest_of_burst(Socket& socket, size_t bytes);

}  // namespace nearwire::guest
