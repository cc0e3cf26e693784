// Constants in an executable segment may hold the bytes of a `syscall`, and a program may call them by an
// address that no search can foresee. So their pages are fenced: they are not executable until the program
// runs them, and it then moves to TCP first.
#pragma once

#include "front/common/sites.hpp"

namespace nearwire::front {

// For bytes that are mapped with `protection`, and share no page with code. False if it fails.
bool fence(Code suspects, int protection);

// For a fault in fetching an instruction there. False if no fence has caused it.
bool pass_fence_at(const uint8_t* address);

// Before the program protects these pages itself.
void remove_fences_in(Code pages);
// Before the guest stops hearing of faults.
void remove_all_fences();

}  // namespace nearwire::front
