#!/usr/bin/python3
# Status: open
# Fault: A thread that a debugger stops alone, just as it talks to the agent, holds up the other threads' socket calls.
# Harm: delay
# Rank: 65
# Why: The session with the agent is under the process's one lock.
"""A debugger stops one thread just as it talks to the agent. Another thread then cannot make a socket.

Control: the thread is stopped outside any socket call.
"""
from rig.c_client import TRACER, run

run(TRACER + r"""
static volatile int has_socket;
static void* stopped(void* unused) { be_traced(), warm(dial()), syscall(SYS_getppid); return 0; }
static void* other(void* unused) { close(socket(AF_INET, SOCK_STREAM, 0)), has_socket = 1; return 0; }
static int test(void) {
  pthread_t first, second;
  start_tracer(trigger && getenv("LD_PRELOAD") ? SYS_sendmsg : SYS_getppid, 1);
  pthread_create(&first, 0, stopped, 0);
  if (!is_stopped_within(10)) return puts("SETUP: not stopped");
  pthread_create(&second, 0, other, 0);
  for (double end = now() + 5; !has_socket && now() < end;) usleep(1000);
  puts(has_socket ? "the other thread goes on" : "the other thread waits");
  tracer->go = 1;
  return pthread_join(first, 0), pthread_join(second, 0);
}
""", lambda said: said == "the other thread goes on")
