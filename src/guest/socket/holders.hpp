// Whether other processes hold a socket.
//
// A socket takes a slot only while one process holds it. It keeps the slot when that process forks, because
// the child inherits the channel, and can end the rings itself. tests/model/heirs.pml is a model of this.
//
// Every process that holds a socket which has been open across a fork has a kHolderMark on it
// (protocol/wire/marks.hpp). The kernel removes the mark when the process closes the socket, executes a
// program without it, or dies. So one system call tells a process whether it is alone. Two gaps remain:
//
//   A relative may be unmarked for a moment (link/relatives.hpp).
//   A socket that is passed on, or goes through exec while it is shared, may reach code that sets no mark. It
//   gets a kOutsideMark first. Only the agent's search of the VM's descriptor tables can clear that.
//
// A socket also takes a slot only if the kernel's byte counts are known to have begun at its handshake
// (protocol/wire/positions.hpp). That is so if a guest saw it made, and it is still the same socket in the
// kernel. One that has been restored with TCP_REPAIR, or was made outside Nearwire, stays on TCP.
#pragma once

#include "guest/link/mapping.hpp"
#include "protocol/wire/mailbox.hpp"

namespace nearwire::guest {

enum class Census {
  kAlone,    // no other process holds the socket
  kShared,   // another does
  kUnknown,  // only the agent's search can tell
  kForeign,  // for an offer: its byte counts cannot be trusted
};

// SO_COOKIE, or 0 if the descriptor is no socket.
uint64_t cookie_of(int descriptor);

// One for each socket. It needs process_lock, unless a function says otherwise.
class Holders {
 public:
  enum class Start {
    kMadeHere,     // by socket or accept
    kBequeathed,   // by the last program's guest, which has marked it if it has other holders
    kFromOutside,  // from a process that may not run under Nearwire
  };
  void begin(uint64_t cookie, Start start);

  // SO_COOKIE, which tells the socket from any other. Needs no lock.
  [[nodiscard]] uint64_t cookie() const { return cookie_; }

  // Whether another process may have got the socket since this one was last known to be alone with it. Costs
  // no system call, and needs no lock.
  [[nodiscard]] bool may_be_shared() const;
  [[nodiscard]] bool was_ever_shared() const { return was_shared_ || may_be_shared(); }

  [[nodiscard]] Census census(int descriptor) const;
  // The census for an offer. With kUnknown, the offer must ask for the agent's search.
  Census census_for_offer(int descriptor);
  // When that offer's slot arrives. False if the socket may have got another holder meanwhile. Otherwise
  // forgets all that was shared, and the socket may take the slot.
  bool confirm_alone(int descriptor);

  // When the kernel's socket has all its bytes again. CRIU refuses to dump a process with locks.
  void unmark_if_alone(int descriptor);

  // The census at an exec, when slots are held off.
  [[nodiscard]] bool is_alone_at_exec(int descriptor) const;
  // Tells the next holder that it may trust the byte counts, if this one does.
  void vouch(int descriptor) const;
  // No holder that gets the socket from now on may take a slot: the program is using TCP_REPAIR, or passing
  // the socket to where the agent's search would not look. Needs no lock.
  void disown(int descriptor);
  // Before the socket reaches code that may set no mark.
  void let_outside(int descriptor);
  // In the parent before a fork, and in the child after it. Listeners need neither.
  void before_fork(int descriptor);
  void after_birth(int descriptor);
  // Makes a call that closes one of the socket's descriptors, while `remaining` stays open. With both of the
  // socket's locks too.
  long close_duplicate(const Call& call, int remaining);

 private:
  [[nodiscard]] Census count_others(int descriptor) const;
  [[nodiscard]] bool has_true_counts(int descriptor) const;

  uint64_t cookie_;
  uint32_t alone_at_;     // the process's count of children when it was last known to be the only holder
  uint32_t searched_at_;  // that count at the last offer that asked for a search
  bool is_searched_;      // the last offer did, and this process has let nothing outside since
  bool is_outside_;       // it came from outside, or has gone there
  bool is_origin_known_;  // this process or a forebear saw it made, or has seen its kOriginMark
  bool was_shared_;       // before `alone_at_`
  bool is_marked_;        // this process has a kHolderMark on it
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

}  // namespace nearwire::guest
