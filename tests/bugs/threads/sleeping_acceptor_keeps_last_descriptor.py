#!/usr/bin/python3
"""Threads that have lost the race for a connection sleep on the guest's copy of the listener, and the program gets EMFILE
one descriptor early.

Control: no connection has come.
"""
from listeners import POOL
from rig import run

run(POOL + r"""
static int test(void) {
  int unused = 0;
  start_pool();
  for (int round = 0; round < 10 && !unused; ++round, call_pool()) {
    while (dup(1) >= 0) continue;
    for (int number = 100; number < 1024; ++number) unused += close(number) < 0 && number >= 200;  // a sleeping accept reserves a low one
  }
  return printf("%d high numbers were left\n", unused), 0;
}
""", lambda said: said == "0 high numbers were left")
