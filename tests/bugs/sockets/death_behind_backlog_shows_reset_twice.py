#!/usr/bin/python3
# Status: fixed
"""A peer dies on unread ring bytes while its own bytes are backed up. Its partner is told of the reset, and
reads what it has received. More of the backlog then arrives, and poll, epoll and SO_ERROR show a second one.

`control` leaves the backlog out.
"""

import os
import select
import socket
import time

from rig.pair import CONTROL, End, NotSetUp, connect, drain, run


def shows_error(c, way, seconds):
    if way == "SO_ERROR":
        return c.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) != 0
    waits = getattr(select, way)()
    waits.register(c, 0)
    return any(events & select.POLLERR for _, events in waits.poll(seconds * (1000 if way == "poll" else 1)))


def after_the_first(c, way):
    drain(c)
    inode, end = f" {os.fstat(c.fileno()).st_ino} ", time.monotonic() + 15
    while inode in open("/proc/self/net/tcp").read() and time.monotonic() < end:
        time.sleep(0.05)  # for the dead socket's next probe, after which the kernel resets this one
    return shows_error(c, way, 0)


def main():
    pairs = {way: (End("vm0"), End("vm1")) for way in ("poll", "epoll", "SO_ERROR")}
    for way, (a, b) in pairs.items():
        connect(a, b)
        CONTROL or b("fill(c)")
        a("c.send(b'request')")
        b.kill()
        if not a("shows_error(c, 'poll', 15)") or not a("shows_error(c, 'SO_ERROR', 0)"):
            raise NotSetUp("the first reset did not come")
        a.tell(f"after_the_first(c, {way!r})")
    again = [way for way, (a, _) in pairs.items() if a.hear()]
    print("a second reset was shown by", again or "nothing")
    return bool(again)


run(main)
