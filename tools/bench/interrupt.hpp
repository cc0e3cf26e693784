// Ctrl-C as an exception, so that destructors take the lab down.
#pragma once

#include <atomic>
#include <chrono>

namespace nearwire::bench {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// From now on SIGINT, SIGTERM and SIGHUP make the functions below throw, and SIGPIPE is ignored.
void catch_interrupts();

void check_interrupt();
void pause_for(Seconds time);
// Ends early once `stop` is set.
void pause_until(std::chrono::time_point<Clock, Seconds> end, const std::atomic<bool>& stop);

}  // namespace nearwire::bench
