// How a socket leaves its slot.
//
// It takes two steps. Sealing both rings needs no turn and cannot fail, so it is done at once, and the socket
// is then in State::kDraining. The slot is given up once its ring has been read in place, the bytes that the
// socket wrote are safe (lost_bytes.hpp), and no thread has a turn. Nothing is allocated or copied on the
// way, and the channel stays mapped for as long as it takes.
//
// Unread bytes that the kernel does not have must still turn a close or a death into a reset. So the socket
// has the options kWhileUnread from the seal until the last of them is read. A busy turn may put off setting
// them, since the peer waits for the word that they are set. Nothing may put off their end.
#pragma once

#include "guest/socket/rebuilding.hpp"
#include "guest/socket/socket.hpp"
#include "protocol/channel/freezing.hpp"

namespace nearwire::guest {

enum class Cause {
  kChoice,     // the connection goes on over TCP
  kKernelEnd,  // the kernel has reported FIN or an error
  kNonsense,   // the ring cannot be believed
};

// These need no lock.

// For a socket with a slot: whether neither of its rings will ever take a byte again.
bool slot_is_spent(const Socket& socket);
// Whether the socket has a slot, and bytes are unread in its ring.
bool has_unread_in_ring(const Socket& socket);
// The same, less the bytes that holders have read from their copies of a frozen ring.
size_t unread_by_any_holder(const Socket& socket);
// With the sending turn, after a write over TCP has been announced and before it is made. The peer may take
// bytes that were announced after a seal as proof that its own are safe (lost_bytes.hpp).
void answer_for_unread_before_write(Socket& socket);
// With the receiving turn or process_lock, once a byte has left the ring. The call that took the last may go
// on to read the kernel's socket, and the program may exit or execute another as soon as it returns.
void release_options_if_read(Socket& socket);
// The program's own values of the held options, while the socket has a slot.
HeldOptions programs_options(const Socket& socket);

// Whether any holder has saved unread bytes. One that has taken the socket, or was idle, has frozen its ring.
inline bool has_any_holder_saved(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  return socket.saved.load() != nullptr || (slot != nullptr && channel::is_frozen(socket.incoming(*slot)));
}

// Whether another holder could have the kernel's socket rebuilt, to hand unread bytes back. An idle child may
// save them at any moment, and has done so before its spell ends.
inline bool may_be_rebuilt(const Socket& socket) {
  return (socket.holders.spells_token != 0 && socket.slot.load() != nullptr) || has_any_holder_saved(socket);
}

// Keeps every hand-back away from a call that does not sleep, with the sending turn. It is KeptIntact if
// `may_be_rebuilt`. Otherwise it makes no system call, and keeps a taker from making that true.
// tests/model/holders_taken.pml is a model of this.
class Gate {
 public:
  Gate(Socket& socket, int descriptor);
  ~Gate();
  Gate(const Gate&) = delete;
  Gate& operator=(const Gate&) = delete;

 private:
  void let_takers_in();

  channel::Tenancy* tenancy_ = nullptr;  // while it has kIsInCall
  std::optional<KeptIntact> intact_;
};

// Makes a call that does not sleep on the kernel's socket, through the gate (rebuilding.hpp) if need be. With
// no turn or lock held.
long make_intact(Socket& socket, const Call& call);

// False if the socket has saved bytes that no other holder could share. With no turn or lock held.
bool can_be_shared(Socket& socket);

// These take process_lock, so no lock may be held.

void lock_and_end_rings(Socket& socket, Cause cause);
void lock_and_settle(Socket& socket);

// Before a call that reads, writes or changes the connection.
inline void begin_use(Socket& socket) {
  if (socket.is(State::kRing) && slot_is_spent(socket)) lock_and_end_rings(socket, Cause::kChoice);
}

// The connection stays on TCP from then on, and unread bytes turn a death into a reset before the FIN is
// sent. So a FIN from a socket that does not answer for its unread bytes always means that they are lost.
void end_rings_before_shutdown(Socket& socket);

// The held options as the program has set them, in any state.
HeldOptions options_to_show(Socket& socket);

// False if there is no memory for the unread bytes, which then stay in the ring.
bool try_to_end_rings_and_save(Socket& socket);
// The same, but then the connection fails visibly.
void end_rings_and_save(Socket& socket);
// Saves them if another holder has, since what the holders share is then in the saved bytes' marks. False
// if there is no memory.
bool join_in_saving(Socket& socket);

// The rest need process_lock, and never wait for a turn.

// Does nothing without a slot.
void end_rings(Socket& socket, Cause cause = Cause::kChoice);
// Its first step, for a socket in State::kRing, which keeps its slot until `settle`.
void begin_draining(Socket& socket);
void end_all_rings(Mapping& mapping);
// Gives a socket with a sealed ring the options kWhileUnread, or the program's if the ring is read. With the
// sending turn, since a write that waits for a page in the kernel holds the lock that setsockopt needs.
void match_options_to_ring(Socket& socket);
// For a socket whose rings have ended. Copies its unread bytes to SavedBytes, and freezes the ring. `settle`
// then gives up the slot. False if there is no memory, and nothing has changed then.
bool save_unread(Socket& socket);
// Just before a fork. A write that began before the bytes were saved has not gone through the gate, so this
// does that for it.
void cover_write_under_way(Socket& socket);
// In the child of a fork, which has no channel.
void forget_parents_slot(Socket& socket);
// For the parent of a vfork child that was killed with process_lock, before it ends the child's turns. It
// does the steps that `settle` would not make again.
void finish_leaving(Socket& socket, bool has_both_turns);
// Makes whatever transition is due.
void settle(Socket& socket);
void settle_all(Mapping& mapping);

// For a new socket whose saved bytes came with it.
void take_saved(Socket& socket, SavedBytes& saved);

// Between these the caller lets go of process_lock, takes both turns, and has the kernel's socket rebuilt. It
// consumes the saved bytes and the error that it has handed back. The socket must have no slot.
void begin_handing_back(Socket& socket);
void end_handing_back(Socket& socket);

// For connect with AF_UNSPEC, which discards what is unread and leaves a socket that may be connected again.
// It waits for both turns.
void forget_connection(Socket& socket);

// Once the last descriptor has left the table. True if a short call still has a turn, and then the socket
// will be posted as unsettled when that is over.
bool is_in_short_call(Socket& socket);
// When no call is under way, and before the kernel's socket is closed.
void close_socket(Socket& socket);

}  // namespace nearwire::guest
