#!/usr/bin/python3
# Status: fixed
"""A program with a connection on rings runs a command, which gives select its descriptor limit and an ordinary set. The guest's
descriptors have stretched the command's table, so the kernel reads past the set and gives EBADF.

`control` makes no connection.
"""

from rig.c_client import run

run(r"""
static int ask_for_room(const char* call) {
  struct { fd_set set; char neighbours[1024]; } memory = {0};
  memset(memory.neighbours, 1, sizeof memory.neighbours), FD_SET(1, &memory.set);
  int ready = *call == 'p' ? pselect(getdtablesize(), 0, &memory.set, 0, 0, 0) : select(getdtablesize(), 0, &memory.set, 0, 0);
  printf("%s gave %d\n", call, ready);
  return 0;
}
static int test(void) {
  if (getenv("CALL")) return ask_for_room(getenv("CALL"));
  if (setrlimit(RLIMIT_NOFILE, &(struct rlimit){8192, 8192})) puts("SETUP: limit");
  if (trigger) fcntl(warm(dial()), F_SETFD, FD_CLOEXEC);
  for (int i = 0; i < 2; ++i, wait(0)) {
    setenv("CALL", i ? "pselect" : "select", 1);
    if (!fork()) execl("/proc/self/exe", "command", "", "0", NULL), _exit(1);
  }
  return 0;
}
""", lambda said: said == "select gave 1; pselect gave 1", seconds=120)
