// A process that dies on unread ring bytes sends a FIN, since its kernel knows nothing of them. The writer
// must not take that for a clean end.
//
// While the writer has its slot, it sees the unread bytes itself. So it keeps the slot, in State::kDraining,
// until the bytes are read or the reader's socket has reset-on-close (a linger of {1,0}). The reader's guest
// sets that at its next call, and the agent sets it when the writer asks. The writer waits for neither,
// and the channel stays mapped whatever becomes of the session.
//
// Another holder never sees the ring. So before the socket gains one, the writer waits a moment for proof
// that the bytes are safe. If none comes, it sends their last over TCP (last_byte.hpp), unless it has shut
// down. Until there is proof the socket is "in doubt", and a holder with no slot reads a FIN as a reset. The
// doubt ends when the peer acknowledges a later byte or sends a new one, or the writer leaves a kProofMark.
// A forked child also has a way of its own to the reader's word (ring_proof.hpp).
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// What has become of the bytes that the socket wrote to its ring.
enum class Fate {
  kSafe,  // they are read, or their loss would bring a reset, or the program has had one
  kUnknown,
  kLost,
};

// The `answer_at` of a doubt that no proof can end, since the bytes are known to be lost.
inline constexpr uint64_t kNeverAnswered = INT64_MAX;

// These need no lock.

// kSafe for a socket with no slot.
Fate fate_of_sent(const Socket& socket, int descriptor);
// For `events` that the kernel has just reported on a socket with a slot. If they show an error, or a FIN
// that the peer's guest did not announce, the next call ends the rings first. Returns the events that this
// will add.
uint32_t events_of_loss(Socket& socket, uint32_t events);

// Before a write behind bytes that the reader has left unread for a while. A program that only writes would
// otherwise depend on the agent for the news of a death.
inline bool is_time_to_look_for_death(const channel::Ring& outgoing, int64_t now) {
  constexpr int64_t kInterval = 200 * kMicrosecond;  // for the thread, over all its sockets
  return now - rough_time_of(stamp_of(outgoing)) >= kInterval &&
         now - front::this_thread().looked_for_death_at >= kInterval;
}
// With no lock held.
void look_for_death(Socket& socket);
// Before a call that asks how the connection is. With no lock held.
void catch_up_on_loss(Socket& socket);
// When a read has met a FIN or an error. On return a loss has become an error, in the kernel's socket or
// held. With no lock held.
void settle_at_end(Socket& socket);
// A socket that the guest has shut down for lost bytes gets a real reset too, if more of the dead peer's
// backlog arrives, and the program must not hear of it twice. True if what the kernel has just said may be
// out of date.
bool drop_second_reset(const Socket& socket);
// The result of a read that began on the direct path before the socket had a slot, and has given 0.
long judge_early_read(Socket& socket, const Call& call);

// Before the socket, whose rings have ended, sends an urgent byte. False if that could make the reader's
// kernel drop an earlier one (held_options.hpp). It may wait a second for the reader to get its options.
bool may_send_urgent(Socket& socket);

// These two take process_lock if the socket is in doubt.

// Looks for proof, unless the socket has a slot, which tells more.
bool is_in_doubt(Socket& socket);
// When the kernel has answered a read with 0. Holds an error if that cannot be believed.
void judge_fin_in_doubt(Socket& socket);

// The rest need process_lock.

// Once the outgoing ring is sealed. Does nothing unless bytes are at stake.
void ask_for_reset_on_close(const Socket& socket);
// If the agent does not seem to have heard. It then sees to all such sockets of the channel.
void ask_again_for_reset_on_close(const Socket& socket);
// For a socket whose rings have ended, if their fate is not known to be safe.
void begin_doubt(Socket& socket);
// Just before a fork.
void pass_doubt_to_child(Socket& socket);
// The connection is over, or has proof of its own.
void forget_doubt(Socket& socket);
// For a socket with a slot, whose fate has become known. The other holders are told only of a safe one.
void end_doubt(Socket& socket, Fate fate);
// For a waking child (idle_child.hpp) that finds Fate::kLost. False if it must be in doubt instead.
bool report_parents_loss(Socket& socket);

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
// For a closed socket that has changed hands. The holder that disconnected it has left the address in marks.
void learn_own_name(Socket& socket, int descriptor);
void remove_name_marks(int descriptor);
// getpeername, with no lock held.
long get_peer_name(Socket& socket, const Call& call);

}  // namespace nearwire::guest
