// Locks inside one process. No signal handler runs while one is held (signals.hpp), and none is held while a
// call sleeps for the network. They are taken in this order:
//
//   process -> a file's watches -> an epoll set (outer before inner) -> receiving -> sending -> residue
#pragma once

#include <linux/futex.h>

#include "guest/sys/kernel.hpp"
#include "guest/sys/orphan.hpp"
#include "protocol/channel/atomic.hpp"

namespace nearwire::guest {

using channel::Atomic;
using channel::PrivateAtomic;

class Lock {
 public:
  bool try_lock() {
    uint32_t expected = kFree;
    return state_.compare_exchange(expected, kHeld);
  }
  void lock() {
    if (!try_lock()) wait();
  }
  void unlock() {
    if (state_.exchange(kFree) == kContended) sys(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 1);
  }
  // In the child of a fork, where the holder does not exist. Leaves the page clean if it can.
  void forget_holder() {
    if (state_.load() != kFree) state_.store(kFree);
  }

 private:
  enum : uint32_t { kFree, kHeld, kContended };

  [[gnu::noinline]] void wait() {
    for (int spins = 0; spins < 100; ++spins) {
      __builtin_ia32_pause();
      if (state_.load() == kFree && try_lock()) return;
    }
    constexpr timespec kLong{0, 200'000'000};
    const timespec* limit = in_vfork_child(front::this_thread()) ? &kLong : nullptr;
    while (state_.exchange(kContended) != kFree) {
      if (sys(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kContended, limit) == -ETIMEDOUT) exit_if_orphaned();
    }
  }

  PrivateAtomic<uint32_t> state_;
};

// One that the child of a vfork may be killed with.
class ProcessLock : public Lock {
 public:
  void lock() {
    Lock::lock();
    note_in_loan(true);
  }
  void unlock() {
    note_in_loan(false);
    Lock::unlock();
  }

 private:
  static void note_in_loan(bool is_held) {
    if (Thread& thread = front::this_thread(); in_vfork_child(thread))
      thread.vfork_loan.has_process_lock = is_held;
  }
};

template <typename AnyLock>
class Locked {
 public:
  explicit Locked(AnyLock& lock) : lock_(lock) { lock_.lock(); }
  ~Locked() { lock_.unlock(); }
  Locked(const Locked&) = delete;
  Locked& operator=(const Locked&) = delete;

 private:
  AnyLock& lock_;
};

}  // namespace nearwire::guest
