// What becomes of a call that eviction.hpp has cut short. The program must not notice, and the guest may make
// no call of its own once the thread sleeps again.
#pragma once

#include "guest/sys/thread.hpp"

namespace nearwire::guest {

// What a call on the slow path puts in its note: kWaits if it can be evicted.
Use use_of(const Call& call);

// Whether the program might then notice, by a short count, a late timeout or an early error.
bool may_show_cut(const Call& call);

// For a thread that holds nothing but its eviction. Takes what the guest would have returned, and gives the
// call's true result or kRestart.
long finish_evicted_call(const Call& call, long result, Thread& thread);

}  // namespace nearwire::guest
