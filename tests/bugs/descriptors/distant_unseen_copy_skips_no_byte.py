#!/usr/bin/python3
# Status: fixed
"""As unseen_dup_outlives_ring_bytes, with a copy at a number that the guest does not search.
It must get the right bytes, or a reset.

Control: the `dup` goes through libc.
"""
from scenarios.unseen_descriptors import run_steps

run_steps(r"""
static void steps(void) {
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){4096, 4096}), begin();
  int copy = call(SYS_dup2, s, 3000);
  char got[3] = "";
  close(s);
  int has_failed = write(copy, " again", 6) < 0 || recv(copy, got, 2, MSG_WAITALL) < 0;
  if (has_failed ? !trigger || errno != ECONNRESET : strcmp(got, "he")) printf("the copy gave '%s'\n", got);
}
""")
