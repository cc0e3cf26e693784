// The room that a writer has: in its ring, in its channel's pool, and in the kernel's send buffer.
//
// A writer whose ring is full, or is shut because its reader is behind on TCP, recalls the ring and spills
// into TCP. So only the kernel ever refuses a write or calls a socket unwritable, and a socket takes all that
// TCP's would. A stream that is faster than its reader stays on TCP until the reader has caught up.
//
// A ring holds no more than the send buffer would take of it, so that buffer grows with the ring's bursts.
// A program's memory is charged for it, so only a burst that the peer has read counts.
//
// The functions that take a socket need its sending turn, and a slot.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// How far a writer may be ahead of its reader on the ring, so that one slow connection leaves chunks for the
// others.
inline constexpr uint32_t kRingBytes = 1U << 20;

// The socket's TCP_NOTSENT_LOWAT, or else its VM's. Needs no turn.
uint32_t most_unsent(int descriptor);

// Sets `Sending::limit` from the socket's options.
void load_ring_limit(Socket& socket);
// The same by a known send buffer, and TCP_NOTSENT_LOWAT.
void set_ring_limit_by(Socket& socket, uint32_t size, bool is_locked, uint32_t unsent);

// The bytes that it has given to TCP, and that its reader had not taken when it last armed the ring.
inline uint32_t unread_on_tcp(const Socket& socket) {
  return socket.out.tcp.bytes - socket.out.ring.ring().tcp_taken.load();
}

// Of all that the socket has written to rings, and not recalled.
inline uint64_t read_by_peer(const Socket& socket) {
  const uint64_t kept = socket.out.ring_bytes - socket.flow.recalled_bytes;
  return kept - std::min<uint64_t>(socket.out.has_run ? socket.out.ring.unread() : 0, kept);
}

// Before `bytes` are added to the ring. Raises its limit if they would take it past the half, but
// the send buffer passes kRingBytes only for bursts that the peer has read.
void widen_for_ring(Socket& socket, size_t bytes);

// Before a spill of `bytes`. The kernel grows a send buffer with the bursts that it has delivered, so after
// traffic on a ring the buffer may be smaller than TCP's would be by now. This grows it with the ring's
// bursts, once that may matter.
void widen_send_buffer(Socket& socket, size_t bytes);

// Whether that needs the agent, whose work it has not yet seen. Needs no turn.
inline bool awaits_widening(const Socket& socket) {
  return socket.is(State::kRing) && socket.flow.wanted_buffer.load() != 0;
}
// Asks the agent if so. With process_lock, in place of the turn.
void ask_to_widen(Socket& socket);

// Asks the agent for more of the pool, if that is due. `lacking` bytes of a burst have found no room in it,
// of which earlier calls were told of `noted`. Never waits.
void ask_for_more_room(Mapping& mapping, size_t lacking = 0, size_t noted = 0);

// A write has found the pool empty, with `lacking` bytes to go.
void note_empty_pool(Socket& socket, size_t lacking);
// A write of `bytes` spills without trying the pool, because the ring is still closed. If an empty pool
// closed it, these bytes are part of the burst that the pool should have held.
void note_rest_of_burst(Socket& socket, size_t bytes);

}  // namespace nearwire::guest
