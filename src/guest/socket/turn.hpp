// A direction of a socket is used by one thread at a time, which then has that direction's turn.
//
// A turn's holder copies to or from the program's memory, and may wait any time for a page there. So a thread
// that holds anything which other sockets need, such as process_lock, never waits for a turn. It tries, and
// if that fails it leaves a chore: the holder then posts the socket as unsettled (news.hpp) when it is done.
//
// Taking a turn costs one exchange, and ending it costs a plain store. The holder may therefore miss a flag
// that is raised just as it finishes. Whoever raises one makes up for that.
#pragma once

#include "guest/sys/lock.hpp"

namespace nearwire::guest {

class alignas(4) TurnLock {
 public:
  bool try_take() { return taken_.exchange(1) == 0; }
  void take() {
    if (!try_take()) wait();
  }
  // Gives a holder that is running the time to finish.
  bool try_for(int64_t patience);
  // False if the turn is taken, and its holder is sure to find the chore.
  bool take_or_leave_chore();

  // For the holder itself.
  void leave_chore() { wanted_.fetch_or(kChore); }

  // True if the caller must now call `serve_others`.
  [[nodiscard]] bool end() {
    taken_.store_release(0);
    asm volatile("" ::: "memory");
    return wanted_.load() != 0;
  }
  // Wakes the threads that wait. True if a chore was left.
  [[nodiscard]] bool serve_others();

  // In the child of a fork, where the holder does not exist. Leaves the page clean if it can.
  void forget_holder() {
    if (taken_.load() != 0 || wanted_.load() != 0) *this = {};
  }

 private:
  static constexpr uint16_t kSleepers = 1;
  static constexpr uint16_t kChore = 2;

  void wait();

  // Together these are the futex word.
  PrivateAtomic<uint16_t> taken_;
  Atomic<uint16_t> wanted_;
};

}  // namespace nearwire::guest
