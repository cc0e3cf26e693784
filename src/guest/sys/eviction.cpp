#include "guest/sys/eviction.hpp"

#include "guest/sys/evicted_call.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/lock.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::guest {
namespace {

bool can_be_evicted(const Thread& thread, bool is_for_all) {
  if (!thread.is_taken || thread.in_vfork || !thread.is_asleep || thread.note.use != Use::kWaits)
    return false;
  Call call{};
  const Call* on_its_stack = thread.slow_call;
  return is_for_all || on_its_stack == nullptr || !copy_from_outside(&call, on_its_stack, sizeof call) ||
         !may_show_cut(call);
}

bool is_busy(const Thread& thread) {
  const int32_t noted = thread.note.descriptor;
  const bool may_be_direct = noted >= 0 && thread.note.is_in_entry != 0;
  return noted != Note::kNone && !may_be_direct && !thread.is_asleep;
}

template <typename Test>
void wait_while(Test test) {
  if (*channel::single_threaded != 0) return;
  sync_notes();
  const int64_t deadline = exact_now() + kSecond;
  for (Thread* thread = newest_thread(); thread != nullptr; thread = thread->older) {
    while (thread != &front::this_thread() && thread->is_taken && !thread->in_vfork && test(*thread) &&
           exact_now() < deadline)
      nap(100 * kMicrosecond);
  }
}

}  // namespace

// All are woken first, so that one which cannot be reached holds up no other.
void evict_other_threads(bool is_for_all) {
  if (*channel::single_threaded != 0) return;
  const Evicting evicting;
  const auto disturb = [=](Thread& thread) {
    return can_be_evicted(thread, is_for_all) && Evicting::disturb(thread);
  };
  for (Thread* thread = newest_thread(); thread != nullptr; thread = thread->older) disturb(*thread);
  // One that was busy may have fallen asleep between the two looks.
  wait_while([&](Thread& thread) {
    return disturb(thread) || thread.is_disturbed || is_busy(thread) || disturb(thread);
  });
}

void wait_for_other_threads() {
  wait_while(is_busy);
}

}  // namespace nearwire::guest
