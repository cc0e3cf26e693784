#!/usr/bin/python3
# Status: fixed
"""One connection ends, and another then gets ring bytes. The kernel reports the end first. Here the bytes come first, if the
peer was killed, and also in a wait that takes one event.

`control` closes the connection, and takes both events in one wait.
"""

import time

from rig.commands import until
from rig.pair import CONTROL, End, connect, need_ring_bytes, run

ESTABLISHED = "01"


def first_event(is_killed, room):
    reader, ending, writer = End("vm0"), End("vm1"), End("vm1")
    connect(reader, ending)
    inode = reader("first = c\nos.fstat(c.fileno()).st_ino")
    connect(reader, writer)
    reader("e = select.epoll(); e.register(first, select.EPOLLIN); e.register(c, select.EPOLLIN)\ne.poll(0)")
    ending.kill() if is_killed else ending("c.close()")
    table = f"/proc/{reader.p.pid}/net/tcp"
    until(lambda: all((row[3], row[9]) != (ESTABLISHED, str(inode)) for row in map(str.split, open(table))), 60, "the end")
    time.sleep(0.5)
    writer("c.send(b'!')")
    need_ring_bytes(reader)
    return reader(f"'end' if e.poll(0, {room})[0][0] == first.fileno() else 'bytes'")


def main():
    print("the waits began with", came := [first_event(False, 2)] if CONTROL else [first_event(True, 2), first_event(False, 1)])
    return "bytes" in came


run(main)
