#include "guest/sys/spare_stack.hpp"

#include <csignal>

#include "guest/sys/signals.hpp"

namespace nearwire::guest {

namespace {

struct Visit {
  void (*work)(void*);
  void* argument;
  uint64_t mask;
};

// Once a thread has left its alternate stack, the kernel takes that for free, and would put the next signal's
// frame over the running handler's. It lets the stack be turned off only from outside.
void without_alternate_stack(void* argument) {
  Visit& visit = *static_cast<Visit*>(argument);
  const stack_t none{nullptr, SS_DISABLE, 0};
  stack_t programs = none;
  sys(SYS_sigaltstack, &none, &programs);
  set_signal_mask(visit.mask);
  visit.work(visit.argument);
  visit.mask = set_signal_mask(~uint64_t{0});
  sys(SYS_sigaltstack, &programs, nullptr);
}

}  // namespace

void run_on_spare_stack(Thread& thread, void (*work)(void*), void* argument) {
  if (thread.spare_stack == nullptr || is_on_spare_stack(thread)) return work(argument);
  if (word(__builtin_frame_address(0)) - thread.alternate_stack >= thread.alternate_size)
    return nearwire_call_on_stack(argument, work, thread.spare_stack);
  Visit visit{work, argument, set_signal_mask(~uint64_t{0})};
  nearwire_call_on_stack(&visit, without_alternate_stack, thread.spare_stack);
  set_signal_mask(visit.mask);
}

}  // namespace nearwire::guest
