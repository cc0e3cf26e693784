#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a program's signals, which the library handles with or without rings.
"""A pool of threads accepts, one thread calls setuid, and another keeps needing the number of the listener's copy. The
guest wakes the pool with the signal that setuid uses too. setuid must still return.

Control: no connection comes.
"""
from scenarios.listeners import POOL
from rig.c_client import run

run(POOL + r"""
static void* change_user(void* unused) { while (!is_over) setuid(0); return 0; }
static int test(void) {
  pthread_t changer, caller;
  start_pool(), pthread_create(&changer, 0, change_user, 0), pthread_create(&caller, 0, connect_on, 0);
  for (double end = now() + 4; now() < end; usleep(500)) if (dup2(1, 896) == 896) close(896);
  is_over = 1;
  return pthread_join(changer, 0), puts("right"), 0;
}
""", lambda said: said == "right", seconds=60)
