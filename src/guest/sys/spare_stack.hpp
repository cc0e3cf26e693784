// The stack of the guest's own that each thread has. All but short reads and writes run there.
#pragma once

#include "guest/sys/kernel.hpp"

extern "C" void nearwire_call_on_stack(void* argument, void (*function)(void*), void* top);

namespace nearwire::guest {

// Room for the guest, the search for sites, and an exec's list of variables.
inline constexpr size_t kSpareStack = 128UL << 10;

inline bool is_on_spare_stack(const Thread& thread) {
  return static_cast<size_t>(word(thread.spare_stack) - word(__builtin_frame_address(0))) < kSpareStack;
}

void run_on_spare_stack(Thread& thread, void (*work)(void*), void* argument);

// Runs `work()` there, from any stack. The thread must have a note.
template <typename Work>
void on_spare_stack(Thread& thread, Work work) {
  run_on_spare_stack(
      thread, [](void* given) { (*static_cast<Work*>(given))(); }, &work);
}

}  // namespace nearwire::guest
