// Keeps Go's scheduler from waking a thread for work that is done before the thread is up.
//
// Go wakes a parked thread whenever a goroutine becomes ready and a processor is idle. That costs the waker
// more than a request does on rings, and spreads a few connections over every core. So while rings are busy
// the wake-up is held, until a thread goes to sleep or the runtime's next short nap is over. Go counts the
// thread as running meanwhile, and wakes no other in its place.
//
// Go's monitor thread takes such naps, and so does a thread that waits to steal a goroutine. Each ends by
// rousing a core, most often to find nothing to do. So while rings are busy they are stretched to 200 us.
//
// A thread that has run out of work polls once without waiting, and then parks. That poll looks at the rings,
// and asks the kernel only as often as a busy event loop does. If it finds nothing, the thread may yield and
// look again. The measurements are in journal/go-below-its-peak.md.
#pragma once

#include <optional>

#include "front/common/sites.hpp"
#include "guest/guest.hpp"

namespace nearwire::front {

// Whether this code ends just before the `syscall` of runtime.futex or runtime.usleep. No other futex or
// nanosleep is touched: the threads that make those may be cancelled, or be left behind by a fork.
bool leads_to_scheduler_call(Code code);

// For a call from one of those. Returns nothing if the call is still to be made.
std::optional<long> take_scheduler_call(const guest::Call& call);

// Once, in a Go program, before its code is redirected. A wrong `release` costs only speed.
void follow_go_scheduler(int release);

}  // namespace nearwire::front
