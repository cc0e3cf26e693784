// How a socket leaves its slot.
//
// It takes two steps. Sealing both rings needs no turn and cannot fail, so it is done at once, and the socket
// is then in State::kDraining. A seal has each end recall its own ring (run.hpp). The slot is given up once
// both runs are over, and no thread has a turn. Until then, and if the peer has died, the socket reads its
// ring in place, and the channel stays mapped for as long as that takes.
#pragma once

#include "guest/socket/run.hpp"

namespace nearwire::guest {

enum class Cause {
  kChoice,     // the connection goes on over TCP
  kKernelEnd,  // the kernel has reported FIN or an error
  kNonsense,   // the ring cannot be believed
};

// For a socket with a slot: whether neither of its rings will ever take a byte again. Needs no lock.
bool slot_is_spent(const Socket& socket);

// These take process_lock, so no lock may be held.

void lock_and_end_rings(Socket& socket, Cause cause);
void lock_and_settle(Socket& socket);

// Before a call that reads, writes or changes the connection.
inline void begin_use(Socket& socket) {
  if (slot_is_spent(socket)) lock_and_settle(socket);
}

// Around the program's close of a descriptor. If that ends a connection whose rings are empty, and does not
// linger, the FIN is all that its peer needs to hear. Only a thread that sleeps on its ring's futex is woken,
// and after the FIN.
class Farewell {
 public:
  explicit Farewell(int descriptor);
  ~Farewell();
  Farewell(const Farewell&) = delete;
  Farewell& operator=(const Farewell&) = delete;

 private:
  channel::Ring* slept_on_ = nullptr;
};

// The same before the process ends for good. `end_rings` must follow.
void wind_down_at_exit(Socket& socket);

// Before a call that asks how the connection is.
void catch_up_on_end(Socket& socket);
// When a read has met a FIN or an error. On return, any error that a recall has met is held.
void settle_at_end(Socket& socket);

// The rest need process_lock, and never wait for a turn.

// Does nothing without a slot.
void end_rings(Socket& socket, Cause cause = Cause::kChoice);
void end_all_rings(Mapping& mapping);
// For the parent of a vfork child that was killed with process_lock, before it ends the child's turns. It
// does the steps that `settle` would not make again.
void finish_leaving(Socket& socket, bool has_both_turns);
// Makes whatever transition is due.
void settle(Socket& socket);
void settle_all(Mapping& mapping);

// For connect with AF_UNSPEC, which discards what is unread and leaves a socket that may be connected again.
// It waits for both turns.
void forget_connection(Socket& socket);

// Once the last descriptor has left the table. True if a short call still has a turn, and then the socket
// will be posted as unsettled when that is over.
bool is_in_short_call(Socket& socket);
// When no call is under way, and before the kernel's socket is closed.
void close_socket(Socket& socket);

enum class Afterwards {
  kGoesOn,
  kMayRestart,  // the same, in a call that a signal's handler may interrupt
  kMayClose,    // by an exec, which may fail
  kCloses,
};
// With the sending turn. Waits until the run is over, for as long as the kernel or the agent is at work on
// it, and otherwise resets the connection after some seconds. A socket that closes leaves the rest to an
// agent that is held up in its recall, or to the reader if the kernel has no room.
void insist_on_end_of_run(Socket& socket, Afterwards afterwards = Afterwards::kGoesOn);
// The same after a seal, with no lock or turn, though another thread may be stalled in its write.
void end_run_beside_writers(Socket& socket, Afterwards afterwards = Afterwards::kGoesOn);

}  // namespace nearwire::guest
