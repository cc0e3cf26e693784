// Searching code and examining a program take more stack than a thread may have to spare.
#pragma once

#include "front/common/system.hpp"

extern "C" void nearwire_call_on_stack(void* argument, void (*function)(void*), void* top);

namespace nearwire::front {

// Room for the guest, and for an exec's list of variables.
inline constexpr size_t kBigStack = 128UL << 10;

// Runs `work` on a stack of its own, with signals held or blocked. With no memory for one, it runs in place.
// So it does in a vfork child, whose exec would leave the stack mapped in its parent.
template <typename Work>
void on_big_stack(Work work) {
  const guest::Thread& thread = this_thread();
  const bool needs_one = thread.spare_stack == nullptr && !thread.in_vfork;
  auto* bottom = static_cast<uint8_t*>(needs_one ? guest::map_private(kBigStack) : nullptr);
  // Called only through a pointer, so that its variables are no part of this frame.
  void (*volatile run)(void*) = [](void* argument) { (*static_cast<Work*>(argument))(); };
  if (bottom == nullptr) return run(&work);
  nearwire_call_on_stack(&work, run, bottom + kBigStack);
  sys(SYS_munmap, bottom, kBigStack);
}

}  // namespace nearwire::front
