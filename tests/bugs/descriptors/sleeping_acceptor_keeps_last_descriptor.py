#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a thread that waits in accept, which needs no ring.
"""A thread that has lost the race for a connection sleeps on the guest's copy of the listener, and the program gets EMFILE
one descriptor early.

Control: no connection has come.
"""
from scenarios.listeners import LOSER
from rig.c_client import run

run(LOSER + r"""
static int test(void) {
  int unused = 0;
  start_loser();
  while (dup(1) >= 0) continue;
  for (int number = 100; number < 1024; ++number) unused += close(number) < 0;
  return printf("%d high numbers were left\n", unused), 0;
}
""", lambda said: said == "0 high numbers were left")
