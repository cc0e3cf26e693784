// Flow control: what a writer does when its ring is full, or is shut because its reader is behind on TCP.
//
// It spills into TCP. The kernel then decides when the socket is full, so a socket takes all that TCP's
// would, and a ring's worth more. Where the program has sized its buffers, the ring is a small part of that
// size.
//
// But a stream that is faster than its reader would then never come back to the ring. So a bulk stream is
// held for its reader: it looks unwritable, and a write gets EAGAIN or sleeps, as if the send buffer were
// full. A stream is bulk once it has lately written more than TCP's buffers hold, so a burst that TCP would
// take is never held. Time for which the writer is kept waiting, or is spilling, does not count in "lately".
// So whether a stream is bulk depends on its writer alone, however slow its reader or the kernel is.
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

#include "guest/socket/room.hpp"

namespace nearwire::guest {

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

}  // namespace nearwire::guest
