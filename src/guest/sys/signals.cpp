#include "guest/sys/signals.hpp"

#include <ucontext.h>

#include <csignal>

#include "guest/sys/fault_signals.hpp"
#include "guest/sys/lock.hpp"

extern "C" {
long nearwire_interruptible(const nearwire::guest::Call* call, const volatile uint64_t* held);
[[gnu::visibility("hidden")]] extern const char nearwire_copy_failed[], nearwire_interruptible_begin[],
    nearwire_interruptible_end[], nearwire_interruptible_refused[];
}

namespace nearwire::guest {
namespace {

constexpr int kSignals = 64;
constexpr size_t kMaskBytes = sizeof(uint64_t);

Lock lock;
Atomic<bool> taken_over;
SignalAction actions[kSignals + 1];  // as the program set them, for the signals whose handler is on_signal

bool is_handler(const void* handler) {
  return word(handler) != word(SIG_DFL) && word(handler) != word(SIG_IGN);
}

bool reports_bad_memory(int signal) {
  return signal == SIGSEGV || signal == SIGBUS;
}

bool is_ours_to_wrap(int signal) {
  return signal >= 1 && signal <= kSignals && signal != SIGKILL && signal != SIGSTOP &&
         !front::libc_owns_signal(signal);
}

bool caused_by_instruction(int signal, const siginfo_t& info) {
  return info.si_code > 0 && (reports_bad_memory(signal) || signal == SIGILL || signal == SIGFPE ||
                              signal == SIGTRAP || signal == SIGSYS);
}

void queue_again(int signal, siginfo_t* info) {
  const uint64_t mask = signal_bit(signal);
  sys(SYS_rt_sigprocmask, SIG_BLOCK, &mask, nullptr, kMaskBytes);
  sys(SYS_rt_tgsigqueueinfo, sys(SYS_getpid), sys(SYS_gettid), signal, info);
}

// For a signal that came only because the guest had unblocked it. Any thread may take one that was sent to
// the process, and only the first thread may vouch for its sender.
void leave_pending(Thread& thread, int signal, siginfo_t* info, ucontext_t& context) {
  restore_fault_signals(thread, context);
  if (info->si_code == SI_TKILL) return queue_again(signal, info);
  const long process = sys(SYS_getpid);
  if (sys(SYS_rt_sigqueueinfo, process, signal, info) != 0) sys(SYS_kill, process, signal);
}

void hold(Thread& thread, int signal, siginfo_t* info, ucontext_t& context) {
  queue_again(signal, info);
  auto& blocked = context.uc_sigmask.__val[0];
  // One instruction each, because another signal may interrupt this handler.
  __atomic_fetch_or(&thread.to_unblock, signal_bit(signal) & ~blocked, __ATOMIC_RELAXED);
  __atomic_fetch_or(&thread.held, signal_bit(signal), __ATOMIC_RELAXED);
  blocked |= signal_bit(signal);
  if ((actions[signal].flags & SA_RESTART) == 0) thread.must_not_restart = true;
  greg_t& next = context.uc_mcontext.gregs[REG_RIP];
  if (next >= word(nearwire_interruptible_begin) && next < word(nearwire_interruptible_end)) {
    next = word(nearwire_interruptible_refused);
  }
}

void on_signal(int signal, siginfo_t* info, void* raw_context);

// SA_RESETHAND is left to on_signal, since a held signal arrives twice.
long install(int signal, const SignalAction& action) {
  SignalAction installed = action;
  if (is_handler(action.handler)) {
    installed.handler = reinterpret_cast<void*>(on_signal);
    installed.flags = (action.flags | SA_SIGINFO) & ~uint64_t{SA_RESETHAND};
  } else if (reports_bad_memory(signal)) {
    installed = {reinterpret_cast<void*>(on_signal),
                 SA_SIGINFO | SA_ONSTACK | SA_RESTART | SignalAction::kRestorer, nearwire_signal_return, 0};
  }
  return sys(SYS_rt_sigaction, signal, &installed, nullptr, kMaskBytes);
}

void act_by_default(int signal, siginfo_t* info, bool faulted) {
  const SignalAction by_default{};
  if (reports_bad_memory(signal)) sys(SYS_rt_sigaction, signal, &by_default, nullptr, kMaskBytes);
  if (!faulted) queue_again(signal, info);  // a fault repeats by itself
}

void on_signal(int signal, siginfo_t* info, void* raw_context) {
  auto& context = *static_cast<ucontext_t*>(raw_context);
  const bool faulted = caused_by_instruction(signal, *info);
  greg_t& next = context.uc_mcontext.gregs[REG_RIP];
  if (faulted && next >= word(nearwire_copy) && next < word(nearwire_copy_failed)) {
    next = word(nearwire_copy_failed);
    return;
  }
  Thread& thread = front::this_thread();
  if (is_opened_by_guest(thread, signal, context))
    return faulted ? act_by_default(signal, info, true) : leave_pending(thread, signal, info, context);
  void* handler = __atomic_load_n(&actions[signal].handler, __ATOMIC_RELAXED);
  if (!is_handler(handler)) {
    if (faulted || handler == nullptr) act_by_default(signal, info, faulted);
    return;
  }
  if (thread.depth > 0 && !faulted) return hold(thread, signal, info, context);
  if ((actions[signal].flags & SA_RESETHAND) != 0) {
    actions[signal].handler = nullptr;
    install(signal, actions[signal]);
  }
  restore_fault_signals(thread, context);
  front::run_handler(reinterpret_cast<front::Handler>(handler), signal, info, raw_context);
}

// Handlers that are not yet wrapped could otherwise re-enter.
class LockedWithoutSignals {
 public:
  LockedWithoutSignals() {
    const uint64_t all = ~(signal_bit(SIGSEGV) | signal_bit(SIGBUS) | signal_bit(SIGSYS));
    if (blocks_) sys(SYS_rt_sigprocmask, SIG_BLOCK, &all, &previous_, kMaskBytes);
    enter(front::this_thread());
    lock.lock();
  }
  ~LockedWithoutSignals() {
    lock.unlock();
    leave(front::this_thread());
    if (blocks_) sys(SYS_rt_sigprocmask, SIG_SETMASK, &previous_, nullptr, kMaskBytes);
  }
  LockedWithoutSignals(const LockedWithoutSignals&) = delete;
  LockedWithoutSignals& operator=(const LockedWithoutSignals&) = delete;

 private:
  bool blocks_ = !taken_over.load();
  uint64_t previous_ = 0;
};

Atomic<uint32_t> unwrapped_changes;  // rt_sigaction calls under way that began before the take-over

}  // namespace

void take_over_signals() {
  if (taken_over.load()) return;
  const LockedWithoutSignals locked;
  if (taken_over.exchange(true)) return;
  // Bounded, because the caller may be a handler that interrupted such a call.
  for (int naps = 0; naps < 100 && unwrapped_changes.load() != 0; ++naps) nap(100 * kMicrosecond);
  for (int signal = 1; signal <= kSignals; ++signal) {
    if (!is_ours_to_wrap(signal)) continue;
    sys(SYS_rt_sigaction, signal, nullptr, &actions[signal], kMaskBytes);
    if (is_handler(actions[signal].handler) || reports_bad_memory(signal)) install(signal, actions[signal]);
  }
}

bool signals_taken_over() {
  return taken_over.load();
}

long change_signal_action(const Call& call) {
  const int signal = static_cast<int>(call.arg[0]);
  if (!is_ours_to_wrap(signal) || call.arg[3] != kMaskBytes) return make(call);
  unwrapped_changes.fetch_add(1);
  const long unwrapped = taken_over.load() ? kRestart : make(call);
  unwrapped_changes.fetch_sub(1);
  if (unwrapped != kRestart) return unwrapped;

  SignalAction wanted{};
  if (call.arg[1] != 0 && !copy(&wanted, pointer<void>(call.arg[1]), sizeof wanted)) return -EFAULT;
  const LockedWithoutSignals locked;
  SignalAction old{};
  sys(SYS_rt_sigaction, signal, nullptr, &old, kMaskBytes);
  if (old.handler == reinterpret_cast<void*>(on_signal)) old = actions[signal];
  if (call.arg[1] != 0 && in_vfork_child(front::this_thread())) {
    sys(SYS_rt_sigaction, signal, &wanted, nullptr, kMaskBytes);
  } else if (call.arg[1] != 0) {
    // The table never lacks a handler that the kernel may still call for.
    if (!is_handler(wanted.handler)) install(signal, wanted);
    actions[signal] = wanted;
    if (is_handler(wanted.handler)) install(signal, wanted);
  }
  return call.arg[2] == 0 || copy(pointer<void>(call.arg[2]), &old, sizeof old) ? 0 : -EFAULT;
}

void forget_signal_lock_holder() {
  lock.forget_holder();
  unwrapped_changes.store(0);
}

void deliver_held_signals(Thread& thread) {
  const uint64_t held = __atomic_exchange_n(&thread.held, 0, __ATOMIC_RELAXED);
  const uint64_t to_unblock = __atomic_exchange_n(&thread.to_unblock, 0, __ATOMIC_RELAXED);
  const void* wait_mask = thread.wait_mask;
  thread.must_not_restart = false;
  if (to_unblock != 0) sys(SYS_rt_sigprocmask, SIG_UNBLOCK, &to_unblock, nullptr, kMaskBytes);
  if (held != to_unblock && wait_mask != nullptr) {
    // The signal came in under the call's own mask, so that is the mask to deliver it under.
    timespec at_once{};
    sys(SYS_ppoll, nullptr, 0, &at_once, wait_mask, kMaskBytes);
  }
}

long interruptible(const Call& call) {
  return nearwire_interruptible(&call, &front::this_thread().held);
}

void abandon_call() {
  Thread& thread = front::this_thread();
  while (Cleanup* cleanup = thread.cleanups) {
    thread.cleanups = cleanup->outer;
    cleanup->run(*cleanup);
  }
  restore_fault_signals(thread);
  thread.depth = 0;
  deliver_held_signals(thread);
}

}  // namespace nearwire::guest
