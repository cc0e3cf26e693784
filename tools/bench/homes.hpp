// Placement by the benchmark, for the floor and for the paths that borrow its placement.
#pragma once

#include "bench/rig.hpp"

namespace nearwire::bench {

// The CPU time that each VM has used so far, by number.
std::vector<Seconds> cpu_times(const Rig& rig);

// Pins each VM to one of the first `count` cores of its host, so that their weights spread evenly. With a
// count of 0, the VMs are left to the kernel. With `as_batch`, threads at home also have SCHED_BATCH, as in
// Nearwire's homes.
void give_homes(const Rig& rig, const std::vector<Seconds>& weights, size_t count, bool as_batch = false);

}  // namespace nearwire::bench
