// What the loader adds to the handling of calls: its disguise, and its part in Go's scheduling.
#include "front/entry/calls.hpp"

#include <asm/prctl.h>

#include "front/loader/disguise.hpp"
#include "front/loader/go_scheduler.hpp"
#include "front/loader/own_filter.hpp"
#include "front/rewriter/redirect.hpp"

namespace nearwire::front {

// Each mapping of code is redirected as it is made.
bool catch_all_calls() {
  return true;
}

const Trait kSetsThreadRegister = kSetsGsBase;

Thread& this_thread() {
  Thread* thread = nullptr;
  asm volatile("mov %%gs:%c1, %0" : "=r"(thread) : "i"(THREAD_SELF));
  return *thread;
}

// Not arch_prctl, which the program's seccomp filter may forbid.
void become(Thread& thread) {
  thread.self = &thread;
  asm volatile("wrgsbase %0" : : "r"(&thread) : "memory");
}

bool can_follow_thread(long /*storage*/) {
  return true;
}

Entry entry_for(long number) {
  const bool confines = number == SYS_prctl || number == SYS_seccomp;
  return takes_path(number) || confines ? Entry::kPath : common_entry_for(number);
}

Entry entry_for(Code code, const Site& site) {
  const bool schedules = site.number != Site::kAnyNumber && leads_to_scheduler_call(code.first(site.offset));
  return schedules ? Entry::kSlow : common_entry_for(code, site);
}

// Called from entry.S.
extern "C" long nearwire_handle_aside(guest::Call& call) {
  call.number = static_cast<uint32_t>(call.number);
  if (guest::installs_filter(call)) note_filter(call);
  return takes_path(call.number) ? disguise_under_filter(call) : guest::kPass;
}

long handle_call(Frame& frame, Thread& thread) {
  const guest::Call& call = frame.call;
  // Only the sites of Go's scheduler bring these two here.
  if (call.number == SYS_futex || call.number == SYS_nanosleep)
    return take_scheduler_call(call).value_or(guest::kPass);
  if (call.number == SYS_arch_prctl && static_cast<int>(call.arg[0]) == ARCH_SET_GS) stand_aside();
  if (guest::installs_filter(call)) note_filter(call);
  if (thread.vfork_child_stands_aside)
    return takes_path(call.number) ? disguise_under_filter(call) : guest::kPass;
  const std::optional<long> result = disguise(call);
  return result ? *result : handle_common_call(frame, thread);
}

}  // namespace nearwire::front
