#!/usr/bin/python3
# Status: fixed
# Ringless: The race is for the library's own descriptors, which come before any ring.
"""One thread has dup2 take a high number just as the guest makes a descriptor there for another. The guest then uses the
program's file, and closes it. Or the dup2 gives EBUSY, because accepting threads keep coming back to that number.

Control: no connection comes.
"""
from scenarios.listeners import POOL
from rig.c_client import run

run(POOL + r"""
static int races(void) {
  for (double end = now() + 4; now() < end;)
    if (dup2(1, 896) != 896 || close(896) != 0) return printf("descriptor 896: %s\n", strerror(errno)), 0;
  return 1;
}
static int test(void) {
  pthread_t thread;
  start_pool(), pthread_create(&thread, 0, connect_on, 0);
  if (!races()) return 0;
  // With so many, some thread is always accepting.
  for (int i = 0; i < 56; ++i) pthread_create(&thread, 0, serve, 0);
  if (races()) puts(failures ? "an accept failed" : "right");
  return 0;
}
""", lambda said: said == "right", seconds=60)
