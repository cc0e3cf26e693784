// The program's signal handlers never run inside the guest. Once the process has a TCP socket or an epoll
// set, each handler is installed behind one of the guest's. That one holds a signal that arrives inside the
// guest: it blocks it and queues it again, and the guest unblocks it on the way out. So a handler may do I/O
// on the same socket or jump out, a spin is interrupted as a sleep would be, and no lock is ever taken twice.
//
// The same handler turns a fault in `copy` into a result, as the kernel does with EFAULT.
#pragma once

#include "guest/sys/kernel.hpp"

extern "C" {
bool nearwire_copy(void* to, const void* from, size_t count);
void nearwire_signal_return();
}

namespace nearwire::guest {

// Not a result: deliver the held signals, and make the call again.
inline constexpr long kRestart = -512;
// Not a result: the guest has no part in the call, so make it as it is, outside the guest.
inline constexpr long kPass = -513;

// The argument of rt_sigaction.
struct SignalAction {
  static constexpr uint64_t kRestorer = 0x04000000;

  void* handler;
  uint64_t flags;
  void (*restorer)();
  uint64_t mask;
};

constexpr uint64_t signal_bit(int signal) {
  return uint64_t{1} << (signal - 1);
}

// To or from the program's memory. False if that is bad. See fault_signals.hpp.
inline bool copy(void* to, const void* from, size_t count) {
  return nearwire_copy(to, from, count);
}

void take_over_signals();
bool signals_taken_over();
long change_signal_action(const Call& call);
void forget_signal_lock_holder();
void deliver_held_signals(Thread& thread);

inline void enter(Thread& thread) {
  thread.depth = thread.depth + 1;
  asm volatile("" ::: "memory");
}

inline void leave(Thread& thread) {
  asm volatile("" ::: "memory");
  thread.depth = thread.depth - 1;
  if (thread.held != 0 && thread.depth == 0) deliver_held_signals(thread);
}

// Signals are held while one exists.
class Inside {
 public:
  Inside() : thread_(front::this_thread()) { enter(thread_); }
  ~Inside() { leave(thread_); }
  Inside(const Inside&) = delete;
  Inside& operator=(const Inside&) = delete;

 private:
  Thread& thread_;
};

// Runs an action when it goes out of scope, or when the thread is cancelled in a sleep within that scope.
template <typename Action>
class OnExit : Cleanup {
 public:
  explicit OnExit(Action action)
      : Cleanup{[](Cleanup& self) { static_cast<OnExit&>(self).action_(); }, front::this_thread().cleanups},
        action_(action) {
    front::this_thread().cleanups = this;
  }
  ~OnExit() {
    // NOLINTNEXTLINE(clang-analyzer-core.uninitialized.Assign): it misses a base class's braced initializer
    front::this_thread().cleanups = outer;
    action_();
  }
  OnExit(const OnExit&) = delete;
  OnExit& operator=(const OnExit&) = delete;

 private:
  Action action_;
};

}  // namespace nearwire::guest
