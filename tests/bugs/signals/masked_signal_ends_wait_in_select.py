#!/usr/bin/python3
# Status: fixed
"""`pselect` blocks a signal that the program otherwise lets in. One of its descriptors has hung up, which is no event
for its set, so the guest sleeps in a `pselect` too. The signal comes just before that, and the call fails with EINTR.

In the control that descriptor has not hung up.
"""

from rig.c_client import run
from scenarios.before_sleep import STOPPER

run(STOPPER + r"""
static void ignore(int signal) {}
static int test(void) {
  start_stopper(SYS_pselect6, 0);
  int s = warm(dial()), ends[2];
  fd_set readable = {0}, urgent = {0};
  sigset_t mask = {0};
  pipe(ends), close(trigger ? ends[1] : -1), FD_SET(s, &readable), FD_SET(ends[0], &urgent);
  signal(SIGUSR1, ignore), sigaddset(&mask, SIGUSR1), write(s, "L", 1), be_followed();
  printf("%d ready\n", pselect(ends[0] + 1, &readable, 0, &urgent, 0, &mask));
  return 0;
}
""", lambda said: said == "1 ready", seconds=120)
