#!/usr/bin/python3
# Status: fixed
# Runs: 30
"""The agent is frozen. A thread starts a command, which inherits a socket that has unread ring bytes.

Another thread's non-blocking read of that socket sleeps for as long as the command waits for the agent.

`control` leaves the agent running.
"""

from rig.pair import CONTROL, End, connect, has_ring_bytes, load_library, need_ring_bytes, nw, run, warm

READ = """
c.set_inheritable(True); c.setblocking(False)
library.start_command(); time.sleep(.3)
began = time.monotonic(); got = outcome(lambda: c.recv(9))
got, round(time.monotonic() - began, 2)"""
COMMAND = """
#include <pthread.h>
#include <spawn.h>
static void* spawn(void* unused) {
  char *words[] = {"true", 0}, *environment[] = {"PATH=/bin", 0};
  int child;
  posix_spawn(&child, "/bin/true", 0, 0, words, environment);
  return 0;
}
void start_command(void) { pthread_t thread; pthread_create(&thread, 0, spawn, 0); }
"""


def main():
    a, b = End("vm0"), End("vm1")
    load_library(a, COMMAND)
    connect(a, b)
    for _ in range(20):
        b("c.send(b'unread')")
        if has_ring_bytes(a):
            break
        a("c.recv(9)")
        warm(a, b)
    need_ring_bytes(a)
    if not CONTROL:
        nw("lab", "pause", "host0")
    got, seconds = a(READ)
    print(f"the non-blocking read gave {got} after {seconds} s")
    return got != 6 or seconds > 2


run(main)
