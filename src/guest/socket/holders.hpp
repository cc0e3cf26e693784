// Whether other processes hold a socket. It takes a slot only while none does, and leaves its slot before it
// gains a holder. tests/model/holders.pml is a model of this.
//
// A socket that has gone through exec, been passed or been taken has "changed hands". Nothing can tell who
// holds it then, since a descriptor may lie in any namespace or any Unix socket's queue. So it stays on TCP
// for good, in every holder. That also goes for one that a guest did not see made, or that was restored with
// TCP_REPAIR, since the kernel's byte counts must have begun at its handshake (protocol/wire/positions.hpp).
//
// Only forked relatives can share a socket and come back to rings. Each has a kHolderMark on it
// (protocol/wire/marks.hpp), which the kernel removes when that process closes the socket or dies. The socket
// has a kFamilyMark from its first fork until it changes hands. So a mark that is lost or refused means TCP.
#pragma once

#include "guest/link/mapping.hpp"
#include "protocol/wire/mailbox.hpp"

namespace nearwire::guest {

enum class Census {
  kAlone,         // no other process holds the socket
  kShared,        // a relative does, or may
  kChangedHands,  // for good
};

// SO_COOKIE, or 0 if the descriptor is no socket.
uint64_t cookie_of(int descriptor);

// One for each socket. It needs process_lock, unless a function says otherwise.
class Holders {
 public:
  enum class Start {
    kMadeToDial,  // by socket
    kMadeHere,    // by accept
    kFromOutside,
  };
  void begin(uint64_t cookie, Start start);

  // SO_COOKIE, which tells the socket from any other. Needs no lock.
  [[nodiscard]] uint64_t cookie() const { return cookie_; }

  // Whether any connection that it has is one that it began. Needs no lock.
  [[nodiscard]] bool dials() const { return dials_; }

  // Whether another process may have got the socket since this one was last known to be alone with it. Costs
  // no system call, and needs no lock.
  [[nodiscard]] bool may_be_shared() const;
  [[nodiscard]] bool was_ever_shared() const { return was_shared_ || may_be_shared(); }
  // Whether it depends on what the relatives' page says (link/relatives.hpp).
  [[nodiscard]] bool has_relatives() const { return has_relatives_; }

  // Whether a process with no guest may hold it. Needs no lock.
  [[nodiscard]] bool may_have_outsider(int descriptor) const {
    return count_others(descriptor) == Census::kChangedHands;
  }
  [[nodiscard]] Census census(int descriptor) const;
  // When an offer's slot arrives. False if the socket may have got another holder meanwhile. Otherwise
  // forgets all that was shared, and the socket may take the slot.
  bool confirm_alone(int descriptor);

  // When the kernel's socket has all its bytes again. CRIU refuses to dump a process with locks.
  void unmark(int descriptor);

  // Before the socket changes hands.
  void disown(int descriptor);
  // In the parent before a fork, and in the child after it. Listeners need neither.
  void before_fork(int descriptor);
  void after_birth(int descriptor);
  // Makes a call that closes one of the socket's descriptors, while `remaining` stays open.
  long close_duplicate(const Call& call, int remaining);

 private:
  [[nodiscard]] Census count_others(int descriptor) const;
  void forget_relatives(int descriptor);

  uint64_t cookie_;
  uint32_t alone_at_;  // the process's count of children when it was last known to be the only holder
  bool dials_;
  bool has_changed_hands_;
  bool was_shared_;     // before `alone_at_`
  bool has_relatives_;  // or may have. This process then has a kHolderMark on it
};

// The rest need process_lock.

// Around every fork and vfork. A socket made in between may or may not be in the child.
void child_is_starting();
void child_has_started();
// In the child of a fork, in place of `child_has_started`.
void forget_starting_children();

// No socket takes a slot between these, as while one thread prepares an exec.
void hold_off_slots();
void allow_slots();
// They are, among other times, for as long as a vfork child lives.
bool are_slots_held_off();

}  // namespace nearwire::guest
