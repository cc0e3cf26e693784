#!/usr/bin/python3
# Status: fixed
"""A thread is stopped just as the guest calls the agent. Another thread's new descriptor skips the lowest number.

Control: the thread is stopped outside any socket call.
"""
from rig.c_client import TRACER, run

run(TRACER + r"""
static volatile int s;
static void* stopped(void* unused) { s = dial(), be_traced(), warm(s), syscall(SYS_getppid); return 0; }
static int test(void) {
  pthread_t thread;
  start_tracer(trigger && getenv("LD_PRELOAD") ? SYS_connect : SYS_getppid, 1);
  pthread_create(&thread, 0, stopped, 0);
  if (!is_stopped_within(10)) return puts("SETUP: not stopped");
  printf("%d numbers were skipped\n", open("/dev/null", O_RDONLY) - s - 1);
  return tracer->go = 1, pthread_join(thread, 0);
}
""", lambda said: said == "0 numbers were skipped")
