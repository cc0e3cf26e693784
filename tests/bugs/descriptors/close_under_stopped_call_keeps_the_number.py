#!/usr/bin/python3
# Status: open
# Fault: A socket that is closed while another thread is stopped in a write to it keeps its descriptor number until that thread runs.
# Harm: results
# Rank: 69
# Why: The stopped thread has read the number, and would reach the next file.
"""A thread is stopped between two steps of a write, and another closes the socket. The next file gets another number.

Control: the thread is not stopped.
"""
from rig.c_client import TRACER, run

run(TRACER + r"""
static int s;
static void* writer(void* unused) { be_traced(), write_for_long(s); return 0; }
static int test(void) {
  pthread_t thread;
  int stops = trigger && getenv("LD_PRELOAD");
  start_tracer(stops ? SYS_sendmsg : SYS_getppid, 20);
  s = warm(dial());
  write(s, "DRAIN", 5), pthread_create(&thread, 0, writer, 0);
  if (is_stopped_within(stops ? 10 : 1) != stops) return puts("SETUP: not stopped");
  close(s);
  return puts(dup(0) == s ? "the number is free" : "the number is kept"), 0;
}
""", lambda said: said == "the number is free")
