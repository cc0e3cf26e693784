// Before Linux 6.9, all of sock_diag is under one lock for the whole machine. A listing that waits for a
// socket whose program waits for a page holds that lock meanwhile, and even a lookup in another VM then
// sleeps, beyond the reach of SIGKILL. So on those kernels each lookup is a job, at
// the cost of two switches each.
#pragma once

#include <functional>

namespace nearwire::agent {

bool diag_has_one_lock();

// False if the lookup has not ended within a moment, or an earlier one still has not. It may then run later,
// so it must own what it uses.
bool try_diag_lookup(std::function<void()> lookup);

}  // namespace nearwire::agent
