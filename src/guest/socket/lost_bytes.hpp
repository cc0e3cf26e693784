// A process that dies on unread ring bytes sends a FIN, since its kernel knows nothing of them. The writer
// must not take that for a clean end.
//
// While the writer has its slot, it sees the unread bytes itself. So it keeps the slot, in State::kDraining,
// until the bytes are read or the reader's socket has reset-on-close (a linger of {1,0}). The reader's guest
// sets that at its next call, and the agent sets it when the writer asks. The writer waits for neither. Its
// children inherit the slot, and the channel stays mapped whatever becomes of the session.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// What has become of the bytes that the socket wrote to its ring.
enum class Fate {
  kSafe,  // they are read, or their loss would bring a reset, or the program has had one
  kUnknown,
  kLost,
};

// These need no lock.

// kSafe for a socket with no slot.
Fate fate_of_sent(const Socket& socket, int descriptor);
// For a socket with a slot.
bool peer_has_died(const Socket& socket);
// For `events` that the kernel has just reported on a socket with a slot. If they show an error, or a FIN
// that the peer's guest did not announce, the next call ends the rings first. Returns the events that this
// will add.
uint32_t events_of_loss(Socket& socket, uint32_t events);

// Before a write behind bytes that the reader has left unread for a while. A program that only writes would
// otherwise depend on the agent for the news of a death.
inline bool is_time_to_look_for_death(const channel::Ring& outgoing, int64_t now) {
  constexpr int64_t kInterval = 200 * kMicrosecond;  // for the thread, over all its sockets
  return now - rough_time_of(outgoing.stamp.load()) >= kInterval &&
         now - front::this_thread().looked_for_death_at >= kInterval;
}
// With no lock held.
void look_for_death(Socket& socket);

// For a socket in State::kDraining that is about to reach code which cannot judge a FIN. Waits up to a second
// for the fate to be known, and returns it. The process spends one second in ten on such waits at most.
Fate await_fate(const Socket& socket, int descriptor);

// The rest need process_lock.

// Once the outgoing ring is sealed. Does nothing unless bytes are at stake.
void ask_for_reset_on_close(const Socket& socket);

// These two need both turns too.

// Gives the program the error that a reset would have brought, after all that it has received.
void report_loss(Socket& socket, int descriptor);
// Drops the connection with a reset. The socket then reports ECONNRESET, as if the peer had sent one.
void reset_connection(Socket& socket, int descriptor);

// Has the guest report ECONNRESET in place of any error of the kernel's, unless the program has had one.
void hold_reset(Socket& socket, int descriptor);

// getsockname. The guest can reset a connection only by disconnecting it, which clears an address that the
// program did not bind. A reset from the peer does not, so the guest answers from then on. With no lock held.
long get_own_name(Socket& socket, const Call& call);

}  // namespace nearwire::guest
