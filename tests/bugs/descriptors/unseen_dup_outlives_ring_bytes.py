#!/usr/bin/python3
# Status: fixed
"""An unseen `dup` copies a socket with unread ring bytes. The guest takes the `close` of the original for the last, and drops them.
The copy then reads later bytes, with no error.

Control: the `dup` goes through libc.
"""
from scenarios.unseen_descriptors import run_steps

run_steps(r"""
static void steps(void) {
  begin();
  int copy = call(SYS_dup, s, 0);
  close(s), write(copy, " again", 6), usleep(500000), check("the copy", copy, "he peer again");
}
""")
