#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a thread that waits in accept, which needs no ring.
"""A pool of threads accepts on one listener. Those that lose the race for a connection sleep on the guest's copy of the listener.
The program must still get every number under its limit from dup2.

Control: no connection has come.
"""
from scenarios.listeners import POOL
from rig.c_client import run

run(POOL + r"""
static int test(void) {
  start_pool();
  for (int number = 100; number < 1024; close(number++))
    if (dup2(1, number) < 0) return printf("dup2 onto %d: %s\n", number, strerror(errno)), 0;
  return puts("right"), 0;
}
""", lambda said: said == "right")
