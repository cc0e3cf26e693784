#pragma once

#include "guest/sys/signals.hpp"

namespace nearwire::guest {

// `block`, for a wait that may have a signal mask of its own. Signals that this mask blocks do not end it.
inline long block_under_mask(const Call& call, Thread& thread) {
  const long result = block(call, thread);
  return result == kRestart && blocks_all_held(thread.wait_mask, thread) ? make(call) : result;
}

}  // namespace nearwire::guest
