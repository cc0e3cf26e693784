// The agent's watch over a Go program that runs on one thread (front/loader/solo.hpp).
//
// Somebody has to notice when that thread's turn runs long. Each look wakes an idle core, which costs as much
// as a third of a turn, so the agent takes one look for the whole host (agent/placement/vigils.hpp). It only
// wakes the program's own monitor early. So a forged value, or a dead agent, can cost that one process some
// speed.
#pragma once

#include <cstdint>

#include "protocol/channel/atomic.hpp"

namespace nearwire::wire {

struct Vigil {
  channel::Atomic<uint32_t> turn;      // guest: differs from one turn to the next, and is 0 between them
  channel::Atomic<uint32_t> alarms;    // the futex on which the monitor naps. Whoever wakes it adds 1 first
  channel::Atomic<uint8_t> is_wanted;  // the guest sets it at each turn, and the agent clears it at each plan
  channel::Atomic<uint8_t> is_kept;    // the agent sets it at each look, and the guest clears it at its own
};

}  // namespace nearwire::wire
