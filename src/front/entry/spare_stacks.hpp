// The memory of the stacks that the guest runs on. It never counts against the program's RLIMIT_MEMLOCK.
#pragma once

#include "guest/sys/kernel.hpp"

namespace nearwire::front {

// Returns the top of a new one, or null.
uint8_t* map_spare_stack();

// Stands in for mlockall.
long lock_programs_memory(const guest::Call& call);

}  // namespace nearwire::front
