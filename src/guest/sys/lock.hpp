// Locks inside one process. No signal handler runs while one is held (signals.hpp), and none is held while a
// call sleeps for the network. They are taken in this order:
//
//   process -> a file's watches -> an epoll set (outer before inner) -> receiving -> sending -> residue
#pragma once

#include <linux/futex.h>

#include <utility>

#include "guest/sys/kernel.hpp"
#include "guest/sys/orphan.hpp"
#include "protocol/channel/atomic.hpp"

namespace nearwire::guest {

using channel::Atomic;
using channel::PrivateAtomic;

class Lock {
 public:
  bool try_lock(uint32_t tag = 0) {
    uint32_t expected = kFree;
    return state_.compare_exchange(expected, kHeld | tag << kTagShift);
  }
  void lock(uint32_t tag = 0) {
    if (!try_lock(tag)) wait(tag);
  }
  void unlock() {
    if ((state_.exchange(kFree) & kContended) != 0) wake_one();
  }
  void wake_one() { sys(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 1); }
  [[nodiscard]] bool has_tag(uint32_t tag) const { return tag != 0 && state_.load() >> kTagShift == tag; }
  // In the child of a fork, where the holder does not exist. Leaves the page clean if it can.
  void forget_holder() {
    if (state_.load() != kFree) state_.store(kFree);
  }

 private:
  enum : uint32_t { kFree = 0, kHeld = 1, kContended = 2 };
  static constexpr int kTagShift = 2;

  [[gnu::noinline]] void wait(uint32_t tag) {
    for (int spins = 0; spins < 100; ++spins) {
      __builtin_ia32_pause();
      if (state_.load() == kFree && try_lock(tag)) return;
    }
    constexpr timespec kLong{0, 200'000'000};
    const timespec* limit = in_vfork_child(front::this_thread()) ? &kLong : nullptr;
    for (;;) {
      const uint32_t seen = state_.load();
      const uint32_t wanted = (seen == kFree ? kHeld | tag << kTagShift : seen) | kContended;
      if (!state_.replace(seen, wanted)) continue;
      if (seen == kFree) return;
      if (sys(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, wanted, limit) == -ETIMEDOUT) exit_if_orphaned();
    }
  }

  PrivateAtomic<uint32_t> state_;
};

// See VforkLoan. It is 0 in any other process.
inline uint8_t vfork_tag() {
  const Thread& thread = front::this_thread();
  return in_vfork_child(thread) ? thread.vfork_loan.tag : 0;
}

// Not null in the child of a fork for as long as its sockets are as its parent left them
// (process/children.cpp).
[[gnu::visibility("hidden")]] inline void (*due_after_fork)();

inline void catch_up_after_fork() {
  if (due_after_fork != nullptr) [[unlikely]]
    std::exchange(due_after_fork, nullptr)();
}

// One that the child of a vfork may be killed with.
class ProcessLock : public Lock {
 public:
  [[gnu::noinline]] void lock() {
    catch_up_after_fork();
    Lock::lock(vfork_tag());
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
