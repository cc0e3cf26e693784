#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a program's signals, which the library handles with or without rings.
"""A thread sleeps in accept on a locked listener, in a process that may queue no signal. The listener's close never returns.

Control: no connection has come.
"""
from scenarios.listeners import LOSER
from rig.c_client import run

run(LOSER.replace("start_listening(), pthread", "start_listening(), lockf(l, F_LOCK, 0), pthread") + r"""
static int test(void) {
  setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0, 0});
  start_loser();
  return printf("close gives %d\n", close(l)), 0;
}
""", lambda said: said == "close gives 0")
