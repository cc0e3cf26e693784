// Keeps Go's scheduler from waking a thread for work that is done before the thread is up.
//
// Go wakes a parked thread whenever a goroutine becomes ready and a processor is idle. That costs the waker
// more than a request does on rings, and spreads a few connections over every core. So while rings are busy
// the wake-up is held. Go counts the thread as running meanwhile, and wakes no other in its place.
//
// Go's monitor thread takes short naps, and so does a thread that waits to steal a goroutine. Each ends by
// rousing a core, most often to find nothing to do. So while rings are busy a stealer's is stretched to 200
// us, and the monitor waits for a watchdog timer that runs only while another thread is awake. Short turns
// then never wake it. Each of them makes the held wake-ups when its wait is over.
//
// A thread that goes to sleep makes them too, unless it is the last and has seen every timer and queue
// itself.
//
// A thread that has run out of work polls once without waiting, and then parks. That poll looks at the rings,
// and asks the kernel only as often as a busy event loop does. If it finds nothing, the thread may yield and
// look again. The measurements are in journal/go-below-its-peak.md and journal/a-watchdog-for-go.md.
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
