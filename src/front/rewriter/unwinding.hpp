// Finds a function's caller with no unwind table, by reading the rest of the function.
#pragma once

#include <cstdint>

namespace nearwire::front {

struct Activation {
  const uint8_t* next;  // instruction
  long stack;           // rsp
  long base;            // rbp
};

// Changes `activation` to its caller's. False if the way to the function's `ret` cannot be followed.
bool step_out(Activation& activation);

}  // namespace nearwire::front
