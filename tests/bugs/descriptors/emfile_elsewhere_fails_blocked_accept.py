#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a thread that waits in accept, which needs no ring.
"""A thread that has lost the race for a connection is blocked in accept, and another stays at the limit of descriptors for a
moment. No client calls, and yet the accept gives EMFILE.

Control: no connection has come before.
"""
from scenarios.listeners import LOSER
from rig.c_client import run

run(LOSER + r"""
static int test(void) {
  start_loser();
  for (double end = now() + 0.5; now() < end;) dup(1);
  return printf("%d accepts failed\n", failures), 0;
}
""", lambda said: said == "0 accepts failed")
