#!/usr/bin/python3
# Status: fixed
"""A forked child is stopped in the middle of reading a socket's saved bytes. Its parent's non-blocking read
then sleeps until the child runs again, and so does a read with a timeout.

Once the child is gone, an edge-triggered wait must report the bytes that the parent was refused.
`control` stops the child between two reads.
"""

import os
import select
import signal
import socket
import struct
import time

from rig.pair import CONTROL, End, NotSetUp, background, connect, need_ring_bytes, run


def stop_a_reading_child(c, in_a_read):
    if (child := os.fork()) == 0:
        while True:
            c.recv(1, socket.MSG_PEEK)
    for _ in range(1000):
        time.sleep(0.001)
        os.kill(child, signal.SIGSTOP), os.waitpid(child, os.WUNTRACED)
        if ("WRITE" in open(f"/proc/{child}/fdinfo/{c.fileno()}").read()) == in_a_read:
            return child
        os.kill(child, signal.SIGCONT)


def read_beside(c, child):
    c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 0, 200_000))
    waits = select.epoll()
    waits.register(c, select.EPOLLIN | select.EPOLLET)
    waits.poll(1)
    came = [background(lambda: c.recv(1, flags))(5) for flags in (0, socket.MSG_DONTWAIT)]
    os.kill(child, signal.SIGKILL)
    return [*came, "EAGAIN" not in came or bool(waits.poll(5))]


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    writer("c.send(bytes(1000))")
    need_ring_bytes(reader)
    if not (child := reader(f"stop_a_reading_child(c, {not CONTROL})")):
        raise NotSetUp("the child was never stopped in a read")
    *reads, was_reported = reader(f"read_beside(c, {child})")
    print("the reads gave", reads, "and the bytes were", "reported" if was_reported else "not reported")
    return "BLOCKED" in reads or not was_reported or reader("c.recv(2000)") != 1000 - reads.count(1)


run(main)
