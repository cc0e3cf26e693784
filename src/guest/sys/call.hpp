// A system call as a value, and the outcomes that are not results.
#pragma once

namespace nearwire::guest {

// One system call, as the program made it. The upper half of an argument that is an int may hold anything, so
// cut it off before a comparison.
struct Call {
  long number;
  long arg[6];
};

// Deliver the held signals, and make the call again from its start.
inline constexpr long kRestart = -512;
// The guest has no further part in the call, so let the program make it as it is.
inline constexpr long kPass = -513;
// From a short path: it has done nothing, and the slow path must take the call.
inline constexpr long kSlowPath = -515;

}  // namespace nearwire::guest
