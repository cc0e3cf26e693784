#!/usr/bin/python3
# Status: fixed
"""A server uses up its descriptors while a request is unread. One thread sleeps on an epoll set, and another then arms or adds
the connection. The sleeper never wakes.

`control` opens no files.
"""

import os
import resource  # noqa: F401 (for the lines that are run)
import threading
import time

from rig.pair import CONTROL, End, background, connect, need_ring_bytes, outcome, run

WAYS = [  # what comes first, the wait, and what must end it
    ("0", "e.poll()", "e.modify(c, once)"),
    ("0", "select.select([e], [], [])[0]", "e.modify(c, once)"),
    ("e.unregister(c)", "e.poll()", "e.register(c, select.EPOLLIN)"),
    ("0", "unused.poll()", "unused.register(c, once)"),
]


def open_files(most):
    for _ in range(0 if CONTROL else most):
        outcome(lambda: os.open("/dev/null", os.O_RDONLY))


def start(wait):
    """Leaves the thread's id in `sleeper`."""
    global sleeper
    sleeper = []
    result = background(lambda: (sleeper.append(threading.get_native_id()), len(wait()))[1])
    while not sleeper:
        time.sleep(0.001)
    return result


def wakes(client, files, preparation, wait, change):
    server = End("vm1")
    server("resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))")
    connect(client, server)
    server("e, unused, once = select.epoll(), select.epoll(), select.EPOLLIN | select.EPOLLONESHOT\ne.register(c, once)")
    client("c.send(b'request')")
    server("len(e.poll())")
    need_ring_bytes(server)
    server(f"open_files({files})\n{preparation}")
    thread = server(f"result = start(lambda: {wait})\nsleeper[0]")
    while open(f"/proc/{server.p.pid}/task/{thread}/syscall").read().split()[0] not in ("232", "270", "271"):
        time.sleep(0.001)
    came = server(f"{change}\nresult(15), c.recv(9).decode()")
    print(f"with {files} files, {change} gave {wait}", came)
    server.kill()
    return came == [1, "request"]


def main():
    client = End("vm0")
    return not all(wakes(client, files, *way) for files in (900, 1024) for way in WAYS)


run(main)
