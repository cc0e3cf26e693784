#include "guest/sys/fault_signals.hpp"

#include "guest/sys/signals.hpp"

namespace nearwire::guest {
namespace {

constexpr uint64_t kFaults = signal_bit(SIGSEGV) | signal_bit(SIGBUS);

// Those that the program has blocked and the kernel has not.
uint64_t opened(const FaultSignals& faults) {
  const bool stands =
      faults.state == FaultSignals::kOpenForOneCall || faults.state == FaultSignals::kKeptOpen;
  return stands ? faults.programs_mask & kFaults : 0;
}

void change_mask(int how, uint64_t signals, uint64_t* old = nullptr) {
  sys(SYS_rt_sigprocmask, how, &signals, old, sizeof signals);
}

}  // namespace

void open_fault_signals(Thread& thread) {
  FaultSignals& faults = thread.faults;
  if (faults.state == FaultSignals::kOpenForOneCall || !signals_taken_over() || in_vfork_child(thread))
    return;
  // The kernel stores the old mask before it delivers a signal that was pending.
  faults.programs_mask = 0;
  faults.state = FaultSignals::kOpenForOneCall;
  change_mask(SIG_UNBLOCK, kFaults, &faults.programs_mask);
  const uint64_t mask = faults.programs_mask;
  // A handler's return would change the mask unseen.
  const bool may_be_in_handler = faults.handler_began && mask != faults.interrupted_mask;
  if (faults.state != FaultSignals::kOpenForOneCall ||
      (may_be_in_handler && ((mask | faults.interrupted_mask) & kFaults) != 0)) {
    return;
  }
  faults.handler_began = false;
  faults.state = (mask & kFaults) == 0 ? FaultSignals::kOpen : FaultSignals::kKeptOpen;
}

void restore_fault_signals(Thread& thread) {
  FaultSignals& faults = thread.faults;
  if (faults.state == FaultSignals::kOpen) return;
  if (const uint64_t signals = opened(faults); signals != 0) change_mask(SIG_BLOCK, signals);
  faults.state = FaultSignals::kUnknown;
}

void before_mask_is_inherited() {
  restore_fault_signals(front::this_thread());
}

void before_mask_change(int how, const void* signals) {
  Thread& thread = front::this_thread();
  FaultSignals& faults = thread.faults;
  restore_fault_signals(thread);
  if (signals == nullptr) return;
  uint64_t blocked = 0;
  const bool stays_open =
      faults.state == FaultSignals::kOpen &&
      (how == SIG_UNBLOCK || (copy(&blocked, signals, sizeof blocked) && (blocked & kFaults) == 0));
  if (!stays_open) faults.state = FaultSignals::kUnknown;
  faults.handler_began = false;
}

bool copy_from_outside(void* to, const void* from, size_t count) {
  const CatchingFaults catching(front::this_thread());
  return copy(to, from, count);
}

bool is_opened_by_guest(const Thread& thread, int signal) {
  return (opened(thread.faults) & signal_bit(signal)) != 0;
}

void restore_fault_signals(Thread& thread, ucontext_t& context) {
  FaultSignals& faults = thread.faults;
  auto& mask = context.uc_sigmask.__val[0];
  if (const uint64_t signals = opened(faults); signals != 0) {
    change_mask(SIG_BLOCK, signals);
    mask |= signals;
  }
  faults.state = FaultSignals::kUnknown;
  if (!faults.handler_began) faults.interrupted_mask = mask;
  faults.handler_began = true;
}

}  // namespace nearwire::guest
