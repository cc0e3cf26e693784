// Whether other processes use a socket. It takes a slot only while none does, and leaves its slot before
// another begins to (changing_hands.hpp). tests/model/holders.pml is a model of this.
//
// Forked relatives know of each other. Each that uses the socket has a kHolderMark on it
// (protocol/wire/marks.hpp), which the kernel removes when that process closes the socket or dies. A child is
// "idle" until its first use of the socket, and until then it has no mark and does not count.
//
// A socket that has gone through exec or been passed has "changed hands". No guest can tell who holds it
// then, since a descriptor may lie in any namespace or any Unix socket's queue. So its offer states how many
// descriptors and epoll registrations this process has, and the agent pairs it only if the kernel counts no
// more. That is true of one moment, and the claim lapses if the process gains or gives away a reference
// before the slot comes. tests/model/holders_counted.pml is a model of that.
#pragma once

#include "guest/link/mapping.hpp"
#include "protocol/wire/mailbox.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::guest {

enum class Census {
  kAlone,         // no other process holds the socket
  kShared,        // a relative does, or may
  kChangedHands,  // only the kernel's count can tell
  kBeyondProof,   // for good: it has been taken or restored, or its last holder has barred it
};

// SO_COOKIE, or 0 if the descriptor is no socket.
uint64_t cookie_of(int descriptor);
// The lower half of its number, which is all of a socket's. 0 if the descriptor is closed.
uint32_t inode_of(int descriptor);
// For a reason to stay on TCP that another holder could not find out. Needs no lock.
void bar_every_holder(int descriptor);

// One for each socket. It needs process_lock, unless a function says otherwise.
class Holders {
 public:
  enum class Start {
    kMadeToDial,  // by socket
    kMadeHere,    // by accept
    kFromOutside,
  };
  void begin(uint64_t cookie, Start start);

  // SO_COOKIE as it was at first or in its last slot, which a restore changes (process/identity.hpp). Needs
  // no lock.
  [[nodiscard]] uint64_t cookie() const { return cookie_; }

  // Whether any connection that it has is one that it began. Needs no lock.
  [[nodiscard]] bool dials() const { return dials_; }

  // Whether another process may have got the socket since this one was last known to be alone with it. Costs
  // no system call, and needs no lock.
  [[nodiscard]] bool may_be_shared() const;
  [[nodiscard]] bool was_ever_shared() const { return was_shared_ || may_be_shared(); }
  // Whether a forked relative may hold it, idle or not.
  [[nodiscard]] bool has_relatives() const { return has_relatives_; }
  // Whether this process must set its mark before it uses the socket. Needs no lock.
  [[nodiscard]] bool is_idle() const { return is_idle_; }
  void end_idleness() { is_idle_ = false; }

  // As far as this process knows without a census. Needs no lock.
  [[nodiscard]] bool has_changed_hands() const { return has_changed_hands_; }
  // Whether a process with no guest may hold it. Needs no lock.
  [[nodiscard]] bool may_have_outsider(int descriptor) const {
    return count_others(descriptor) >= Census::kChangedHands;
  }
  [[nodiscard]] Census census(int descriptor) const;
  // For an offer that follows this census. Returns what the agent is to confirm.
  wire::References claim(File& socket, Census census);
  // When the offer's slot arrives. False if the socket may have got another holder meanwhile. Otherwise
  // the socket has a kRingsMark, and may take the slot.
  // A ticket that has just shown the cookie spares a look at that.
  bool confirm_alone(File& socket, bool has_shown_cookie = false);

  // When the process gains a descriptor or a registration. For the latter the socket's watches_lock will do.
  void forget_claim() { has_claim_ = false; }
  // With the socket's watches_lock alone.
  void count_registration(int change) { registrations_ += change; }

  // CRIU has restored the socket, with its marks. It takes a slot only once an agent has stamped it.
  void note_restore(uint64_t cookie) { restored_cookie_ = cookie; }
  [[nodiscard]] bool is_restored() const { return restored_cookie_ != 0; }

  // Before the process lets go of its host, since CRIU refuses to dump one with locks. Unless a relative uses
  // the socket too, it is idle again.
  void unmark(int descriptor);

  // It leaves its slot, or may become another program. No relative need ask it for a ring's bytes.
  void end_ownership(int descriptor);

  // Before the socket changes hands.
  void disown(int descriptor);
  // In the parent before a fork, and in the child after it. Listeners need neither. The first is false if
  // marks are refused, and the socket has then changed hands.
  bool before_fork(int descriptor);
  void after_birth(bool parent_has_slot);
  // Makes a call that closes one of the socket's descriptors, while `remaining` stays open.
  long close_duplicate(const Call& call, int remaining);

 private:
  [[nodiscard]] bool set_mark(int descriptor) const;
  [[nodiscard]] Census count_others(int descriptor) const;
  [[nodiscard]] wire::References own_references(const File& socket) const;
  [[nodiscard]] bool has_claim_lasted(File& socket) const;

  uint64_t cookie_;
  uint64_t restored_cookie_;
  uint32_t alone_at_;    // the process's count of children when it was last known to be the only holder
  uint32_t claimed_at_;  // and when it made its claim
  wire::References claimed_;
  uint32_t registrations_;
  bool has_claim_;
  bool dials_;
  bool has_changed_hands_;
  bool was_shared_;     // before `alone_at_`
  bool has_relatives_;  // or may have. Unless it is idle, this process then has a kHolderMark on it
  bool is_idle_;
  bool is_owner_;  // see wire::kOwnerMark
};

// Whether it has started many children, and lately over 50 a second. A child inherits both. They need no
// lock.
bool forks_often();
bool forks_busily();

// The rest need process_lock.

// Has `note_restore` called wherever that is due (process/identity.hpp).
[[gnu::visibility("hidden")]] inline void (*look_for_restore)();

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
