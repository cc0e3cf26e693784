// Gets the other threads out of the guest before it stands aside. One that stayed would go on making the
// guest's calls under a seccomp filter, and could no longer tell when a signal's handler had run.
//
// A signal ends the sleep of each call whose note says kWaits. evicted_call.hpp has what then becomes of it.
#pragma once

#include "guest/sys/thread.hpp"

namespace nearwire::guest {

// No call may be able to begin a sleep in the guest any more. Each gives up after a second.
// A call that might show its cut is left to sleep, unless the filter will apply to its thread too.
void evict_other_threads(bool is_for_all);
void wait_for_other_threads();

}  // namespace nearwire::guest
