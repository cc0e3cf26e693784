"""A profiler's timer, for a program of `rig.pair`."""

from rig.pair import CONTROL, load_library

SOURCE = r"""
#include <signal.h>
#include <time.h>
static volatile int count;
static void on_tick(int signal) { ++count; }
int ticks(void) { return count; }
void start_timer(int nanoseconds) {
  timer_t timer;
  signal(SIGURG, on_tick);
  timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGURG}, &timer);
  timer_settime(timer, 0, &(struct itimerspec){{0, nanoseconds}, {0, nanoseconds}}, 0);
}
"""


def start_ticks(end, microseconds):
    """The handler asks for calls to be restarted. The control gets no timer."""
    load_library(end, SOURCE)
    end(f"library.start_timer({0 if CONTROL else 1000 * microseconds})")
