// The first seconds of a workload whose connections have carried nothing yet.
#pragma once

#include "bench/workload.hpp"

namespace nearwire::bench {

inline constexpr Seconds kShortestColdStart{3};

// Call it as the load starts. It returns after `time`, or three seconds if that is longer, with:
// - the cost and p99 of the second that begins two seconds after the start;
// - with Nearwire, when 95% of the bytes were first on rings, if they ever were, and the most connections
//   paired in a second.
// With `cgroup_only`, CPU time is counted as for paths that take turns.
Figures watch_cold_start(const Rig& rig, Workload& workload, Seconds time, bool cgroup_only);

}  // namespace nearwire::bench
