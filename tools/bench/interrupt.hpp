// Ctrl-C as an exception, so that destructors take the lab down.
#pragma once

#include <chrono>

namespace nearwire::bench {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// From now on SIGINT, SIGTERM and SIGHUP make the two functions below throw, and SIGPIPE is ignored.
void catch_interrupts();

void check_interrupt();
void pause_for(Seconds time);

}  // namespace nearwire::bench
