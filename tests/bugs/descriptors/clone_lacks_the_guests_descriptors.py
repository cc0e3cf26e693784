#!/usr/bin/python3
# Status: fixed
"""A clone with CLONE_PIDFD gives EMFILE while Nearwire holds the last free descriptors.

Control: the descriptors are made by dup.
"""
from rig.c_client import run

run(r"""
static int child_with_handle(void) {
  int handle = -1;
  long child = syscall(SYS_clone, CLONE_PIDFD | SIGCHLD, 0, &handle, 0, 0);
  if (child == 0) _exit(0);
  return wait(0), child < 0 ? -1 : handle;
}
static int test(void) {
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){512, 512});
  int s = warm(dial()), count = 0;
  while ((trigger && count > 400 ? child_with_handle() : dup(0)) >= 0) ++count;
  printf("%d descriptors were left\n", 511 - s - count);
  return 0;
}
""", lambda said: said == "0 descriptors were left")
