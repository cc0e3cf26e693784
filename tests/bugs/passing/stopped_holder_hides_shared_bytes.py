#!/usr/bin/python3
# Status: fixed
"""Parent and child share unread ring bytes. One is stopped in a read of them, and the other's read finds nothing.

Control: the first is stopped after its read.
"""
from rig.c_client import TRACER, run

run(TRACER + r"""
static int test(void) {
  char byte;
  start_tracer(trigger && getenv("LD_PRELOAD") ? SYS_fcntl : SYS_getppid, 2);
  int s = warm(dial());
  write(s, "ab", 2), poll(&(struct pollfd){s, POLLIN}, 1, 5000);
  if (!fork()) be_traced(), read(s, &byte, 1), syscall(SYS_getppid), syscall(SYS_getppid), _exit(0);
  if (!is_stopped_within(10)) return puts("SETUP: not stopped");
  printf("the read gives %ld\n", recv(s, &byte, 1, MSG_DONTWAIT));
  return tracer->go = 1, 0;
}
""", lambda said: said == "the read gives 1")
