// Gets the other threads out of the guest before it stands aside. One that stayed would go on making the
// guest's calls under a seccomp filter, and could no longer tell when a signal's handler had run.
//
// A signal ends a thread's sleep, and its call is then made again. So only a call whose note says kWaits is
// disturbed: any other may have done a part of its work, and sleeps in the program's own kind of call.
#pragma once

#include "guest/sys/thread.hpp"

namespace nearwire::guest {

// What a call on the slow path puts in its note.
Use use_of(const Call& call);

// No call may be able to begin a sleep in the guest any more. Each gives up after a second.
void evict_other_threads();
void wait_for_other_threads();

}  // namespace nearwire::guest
