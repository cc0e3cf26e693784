// Recovery. An agent adopts nothing that an earlier one left: it seals it all, and the guests offer again.
#pragma once

#include <vector>

#include "agent/vms/running_totals.hpp"
#include "agent/vms/vm.hpp"

namespace nearwire::agent {

// Seals every channel that the VMs' processes map, wakes their sleepers, counts their bytes and tells them to
// connect again. The VMs must have no sessions. Every step can be repeated, so it does not matter where the
// earlier agent, or an earlier sweep, was killed. Returns the VMs that may still have an open channel: one of
// an unknown layout, or one of too many.
std::vector<const Vm*> sweep(const std::vector<Vm*>& vms, RunningTotals& totals);

}  // namespace nearwire::agent
