#pragma once

#include "guest/sys/signals.hpp"

namespace nearwire::guest {

// `block`, for a wait that may have a signal mask of its own. Signals that this mask blocks do not end it.
inline long block_under_mask(const Call& call, Thread& thread) {
  const long result = block(call, thread);
  if (result != kRestart || thread.wait_mask == nullptr) return result;
  uint64_t mask = 0;
  return copy(&mask, thread.wait_mask, sizeof mask) && (thread.held & ~mask) == 0 ? make(call) : kRestart;
}

}  // namespace nearwire::guest
