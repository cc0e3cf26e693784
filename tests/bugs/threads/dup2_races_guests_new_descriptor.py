#!/usr/bin/python3
"""One thread has dup2 take a high number just as the guest makes a descriptor there for another. The guest then uses the
program's file, and closes it.

Control: no connection comes.
"""
from listeners import POOL
from rig import run

run(POOL + r"""
static int test(void) {
  pthread_t caller;
  start_pool(), pthread_create(&caller, 0, connect_on, 0);
  for (double end = now() + 4; now() < end;)
    if (dup2(1, 896) != 896 || close(896) != 0) return printf("descriptor 896: %s\n", strerror(errno)), 0;
  return puts("right"), 0;
}
""", lambda said: said == "right", seconds=60)
