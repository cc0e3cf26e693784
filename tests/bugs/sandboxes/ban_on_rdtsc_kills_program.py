#!/usr/bin/python3
# Status: fixed
"""A program that sandboxes itself with prctl(PR_SET_TSC, PR_TSC_SIGSEGV), as nsjail --disable_tsc does, dies of SIGSEGV in its next
socket call, since the guest reads the time-stamp counter.

Control: no such prctl.
"""
from rig.c_client import run

run(r"""
static int test(void) {
  int s = warm(dial()); char c = 0;
  if (trigger && prctl(PR_SET_TSC, PR_TSC_SIGSEGV)) return puts("SETUP: prctl");
  write(s, "y", 1), read(s, &c, 1);
  printf("read %c\n", c);
  return 0;
}
""", lambda said: said == "read y")
