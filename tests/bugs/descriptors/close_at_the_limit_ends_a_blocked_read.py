#!/usr/bin/python3
# Status: open
# Fault: At the descriptor limit, a blocked read gives `EBADF` if another thread closes its socket.
# Harm: results
# Rank: 68
# Why: Only a descriptor keeps a socket open between two steps of a call.
"""A process with no descriptor to spare closes a socket under a thread's blocked read, which then misses its answer.

Control: the limit stays high.
"""
from rig.c_client import run

run(r"""
static int s;
static void* reader(void* unused) { char byte; printf("the read gives %ld\n", read(s, &byte, 1)); return 0; }
static int test(void) {
  pthread_t thread;
  s = warm(dial());
  if (trigger) setrlimit(RLIMIT_NOFILE, &(struct rlimit){64, 64});
  write(s, "L", 1), pthread_create(&thread, 0, reader, 0), sleep(1);
  return close(s), pthread_join(thread, 0);
}
""", lambda said: said == "the read gives 1")
