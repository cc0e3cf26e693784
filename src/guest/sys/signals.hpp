// The program's signal handlers never run inside the guest.
//
// Each handler is installed behind one of the guest's. That one holds a signal that arrives while the thread
// has a note: it blocks the signal and queues it again, and the entry unblocks it on the way out. So a
// handler may do I/O on the same socket, jump out or cancel the thread. A spin is interrupted as a sleep
// would be, and no lock is ever taken twice.
//
// The same handler turns a fault in `copy` into a result, as the kernel does with EFAULT.
#pragma once

#include "guest/sys/spare_stack.hpp"

extern "C" {
bool nearwire_copy(void* to, const void* from, size_t count);
bool nearwire_can_read_counter();  // the time-stamp counter. It survives a fault as that does
long nearwire_interruptible(const nearwire::guest::Call* call, const volatile uint64_t* held, long stack);
}

namespace nearwire::guest {

constexpr uint64_t signal_bit(int signal) {
  return uint64_t{1} << (signal - 1);
}

// To or from the program's memory. False if that is bad. See fault_signals.hpp.
inline bool copy(void* to, const void* from, size_t count) {
  return nearwire_copy(to, from, count);
}

// For a wait that has been interrupted. Once the signals have been given back, only that shows a handler.
void note_unseen_handler(Thread& thread);

// `front::block`, for a caller that has its Thread at hand. It sleeps on the program's stack, since the guest
// may give the signals back meanwhile, and handlers then run wherever the thread is.
inline long block(const Call& call, Thread& thread) {
  const long stack = is_on_spare_stack(thread) ? pointer<long>(word(thread.spare_stack))[-1] : 0;
  thread.is_asleep = true;
  const long result = nearwire_interruptible(&call, &thread.held, stack);
  thread.is_asleep = false;
  if (result == -EINTR && call.number == SYS_ppoll) note_unseen_handler(thread);
  return result;
}

// For a wait's own mask, which is in the program's memory or null. Signals that it blocks do not end the
// wait.
inline bool blocks_all_held(const void* wait_mask, const Thread& thread) {
  uint64_t mask = 0;
  return wait_mask != nullptr && copy(&mask, wait_mask, sizeof mask) && (thread.held & ~mask) == 0;
}

// Puts the guest's handler in front of the program's. While the process has one thread.
void take_over_signals();
// Undoes that for good.
void give_back_signals();
bool signals_taken_over();
bool is_ignored(int signal);

// From now on the agent's signal (protocol/wire/rousing.hpp) goes to `rousing_handler`. False if it cannot.
bool listen_for_rousing();
[[gnu::visibility("hidden")]] inline void (*rousing_handler)(Thread&, bool is_from_relative);
// For the signal by which the kernel's hook says that a descriptor has been copied or closed unseen.
[[gnu::visibility("hidden")]] inline void (*unseen_change_handler)(Thread&);
// For the one by which it turns back an exec, in a child whose birth was not seen.
[[gnu::visibility("hidden")]] inline void (*unseen_childs_exec_handler)();
// Whether a pending signal outside `blocked` would end a call. With `heeds_restart`, SA_RESTART prevents
// that.
bool is_interruption_pending(uint64_t blocked, bool heeds_restart);

// Stands in for rt_sigaction.
long change_signal_action(const Call& call);

// Stands in for rt_sigtimedwait.
long wait_for_signal(const Call& call);

// Makes an execve or execveat so that the next program inherits the dispositions that this one chose.
// A held signal makes it give kRestart, unless that is among `repeated`. Those are dropped, or come
// afterwards if it fails.
long execute_with_programs_signals(const Call& call, uint64_t repeated = 0);

// In the child of a fork. `are_cleared` if the kernel has reset every handler.
void forget_parents_signals(Thread& thread, bool are_cleared);

// Before rt_sigprocmask, with its first two arguments.
void before_mask_change(int how, const void* signals);
// Before a child or another program gets the mask.
void before_mask_is_inherited();

// Returns the old mask.
uint64_t set_signal_mask(uint64_t mask);
// Blocks each signal that has a handler, and gives the old mask. If the thread holds a signal, this changes
// nothing and returns false.
bool block_handled_signals(Thread& thread, uint64_t& old_mask);

// Returns the system call that lets the held signals in. The thread may hold others again afterwards.
const Call& begin_delivery(Thread& thread);

// While one exists, other threads can be woken by a signal that the program never sees. See eviction.hpp.
class Evicting {
 public:
  // The C libraries keep this one for themselves, and let no program block it.
  static constexpr int kSignal = 33;
  // What a thread then holds. No real signal gives the second bit.
  static constexpr uint64_t kHeld = signal_bit(kSignal) | signal_bit(SIGKILL);

  Evicting();
  ~Evicting();
  Evicting(const Evicting&) = delete;
  Evicting& operator=(const Evicting&) = delete;

  // False if the signal cannot be sent.
  static bool disturb(Thread& thread);
};

// Blocks some signals for a while.
class BlockingSignals {
 public:
  explicit BlockingSignals(uint64_t signals);
  ~BlockingSignals();
  BlockingSignals(const BlockingSignals&) = delete;
  BlockingSignals& operator=(const BlockingSignals&) = delete;

 private:
  uint64_t added_;  // those that were not blocked before
};

// Gives the thread a note for a while, where the guest is called from outside the entry.
class HoldingSignals {
 public:
  explicit HoldingSignals(Thread& thread);
  ~HoldingSignals();
  HoldingSignals(const HoldingSignals&) = delete;
  HoldingSignals& operator=(const HoldingSignals&) = delete;

 private:
  Thread& thread_;
  int32_t outer_note_;
};

// Runs an action when it goes out of scope.
template <typename Action>
class OnExit {
 public:
  explicit OnExit(Action action) : action_(action) {}
  ~OnExit() { action_(); }
  OnExit(const OnExit&) = delete;
  OnExit& operator=(const OnExit&) = delete;

 private:
  Action action_;
};

}  // namespace nearwire::guest
