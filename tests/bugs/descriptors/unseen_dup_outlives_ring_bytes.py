#!/usr/bin/python3
# Status: fixed
"""An unseen `dup` copies a socket with unread ring bytes. The guest takes the `close` of the original for the last, and drops them.
The copy then reads later bytes, with no error. It must get the right bytes, or a reset.

Control: the `dup` goes through libc.
"""
from scenarios.unseen_descriptors import run_steps

run_steps(r"""
static void steps(void) {
  begin();
  int copy = call(SYS_dup, s, 0);
  char got[3] = "";
  close(s);
  int has_failed = write(copy, " again", 6) < 0 || recv(copy, got, 2, MSG_WAITALL) < 0;
  if (has_failed ? !trigger || errno != ECONNRESET : strcmp(got, "he")) printf("the copy gave '%s'\n", got);
}
""")
