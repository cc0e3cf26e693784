#!/usr/bin/python3
# Status: fixed
"""The agent is frozen. A thread calls system(), whose command inherits a socket that has unread ring bytes.

Meanwhile the peer closes. An edge-triggered loop is told EPOLLIN without EPOLLRDHUP, and makes a short read. No other
event follows, so a loop that takes a short read to have emptied the socket, as nginx and Tokio do, waits for ever.

`control` leaves the agent running.
"""

import time

from rig.pair import CONTROL, End, connect, has_ring_bytes, load_library, need_ring_bytes, nw, run, warm

COMMAND = """
#include <pthread.h>
#include <stdlib.h>
static void* command(void* unused) { system("true"); return 0; }
void start_command(void) { pthread_t thread; pthread_create(&thread, 0, command, 0); }
"""
WATCH = """
c.set_inheritable(True); c.setblocking(False)
e = select.epoll(); e.register(c, select.EPOLLIN | select.EPOLLRDHUP | select.EPOLLET)
0"""
LOOP = """
seen = []
while "EOF" not in seen and (events := e.poll(3)):
    has_ended = events[0][1] & select.EPOLLRDHUP
    seen += ["IN|RDHUP" if has_ended else "IN", outcome(lambda: c.recv(4096))]
    if has_ended: seen.append(outcome(lambda: c.recv(4096)))
seen"""


def trial():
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
    a(WATCH)
    if not CONTROL:
        nw("lab", "pause", "host0")
    a("library.start_command()\n0")
    time.sleep(0.1)
    b("c.close()")
    time.sleep(0.05)
    seen = a(LOOP)
    if not CONTROL:
        nw("lab", "resume", "host0")
    print("the loop saw", seen, "" if "EOF" in seen else "and then nothing for 3 s")
    a.kill(), b.kill()
    return "EOF" not in seen


run(lambda: any(trial() for _ in range(4)))
