#!/usr/bin/python3
# Status: fixed
"""A process at its limit of address space forks while it has unread ring bytes, and gets ENOMEM.

Control: no bytes are unread.
"""
from rig.c_client import run

run(r"""
static int test(void) {
  int s = warm(dial());
  if (trigger) write(s, "unread", 6), poll(&(struct pollfd){s, POLLIN}, 1, 5000);
  setrlimit(RLIMIT_AS, &(struct rlimit){1 << 20, 1 << 20});
  int child = fork();
  if (child == 0) _exit(0);
  return puts(child > 0 ? "it forks" : "it cannot fork"), 0;
}
""", lambda said: said == "it forks")
