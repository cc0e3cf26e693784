// Flow control: what a writer does when its ring is full, or is shut because its reader is behind on TCP.
//
// It spills into TCP. The kernel then decides when the socket is full, so a socket takes all that TCP's
// would, and a ring's worth more. Where the program has sized its buffers, the ring is a small part of that
// size.
//
// But a stream that is faster than its reader would then never come back to the ring. So a bulk stream is
// held for its reader: it looks unwritable, and a write gets EAGAIN or sleeps, as if the send buffer were
// full. A stream is bulk once it has lately written more than TCP's buffers hold, so a burst that TCP would
// take is never held. Time for which the writer is kept waiting does not count in "lately". So whether a
// stream is bulk depends on its writer alone, however slow its reader is.
//
// A hold goes on for as long as the reader keeps reading, and fails if the reader stalls. The stream then
// spills. If that does not fill the kernel's buffers, the hold has delayed a writer that TCP would have let
// go on, so the stream stays on TCP for a while, which doubles each time. If it does fill them, the writer
// would have waited on TCP too, and later holds put up with longer stalls.
//
// A hold begins at the end of a write. So a socket that looks writable always takes the next one, and a call
// that does not block never waits, for its reader or for the agent.
#pragma once

#include <cstdlib>

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// How far a writer may be ahead of its reader on the ring, so that one slow connection leaves chunks for the
// others.
inline constexpr uint32_t kRingBytes = 1U << 20;

// These need no lock.

// When the hold is next to be judged, or 0 if there is none.
inline int64_t stall_at(const Socket& socket) {
  return std::abs(socket.pacing.hold.until.load());
}

// The rare half of `is_throttled`.
bool hold_goes_on(Hold& hold, const channel::Ring& outgoing);

// Whether the socket is to look unwritable, whatever the kernel says. Once it is false, it stays so until the
// next write.
inline bool is_throttled(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  return slot != nullptr && socket.pacing.hold.until.load() > 0 &&
         hold_goes_on(socket.pacing.hold, socket.outgoing(*slot));
}

// The rest need the sending turn, and a slot.

// Sets `Sending::limit` from the socket's options.
void load_ring_limit(Socket& socket);
// The count of bytes given to TCP has been read from the kernel, and has risen by this much.
void note_recount(Socket& socket, uint32_t rise);

// Before a write. Learns from how the last one left the socket, and returns whether a hold goes on.
bool review_hold(Socket& socket);
// Begins a hold, if the stream is bulk and the ring has too little room or is shut. `still_to_write` is what
// a blocking call has left. False if there is no hold, either because none is allowed or because none is
// needed.
bool begin_hold(Socket& socket, size_t still_to_write);
// Before bytes go to TCP that the ring would have taken if it could, and after it.
void begin_spill(Socket& socket, size_t still_to_write);
void end_spill(Socket& socket);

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
