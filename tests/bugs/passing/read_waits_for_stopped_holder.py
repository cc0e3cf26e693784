#!/usr/bin/python3
# Status: fixed
"""A forked child is stopped as it first reads a socket that has unread ring bytes, at each of its system calls in turn. Its
parent's non-blocking read must give a byte, and so must a read with a timeout. Once the child is gone, the parent gets the rest.

`control` stops the child before its read.
"""

import os
import signal
import socket
import struct

import tracing
from rig.pair import CONTROL, End, background, connect, need_ring_bytes, run

GETPPID, GETPGRP, MOST_STOPS = 110, 111, 60


def fork_reader(c):
    """Returns the child, and a descriptor by which to have it read."""
    told, tell = os.pipe()
    if (child := os.fork()) == 0:
        os.read(told, 1), os.getpgrp(), c.recv(1, socket.MSG_PEEK), os.getppid(), os._exit(0)
    return child, tell


def read_beside(c):
    c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 2, 0))
    return [background(lambda: c.recv(1, flags))(5) for flags in (socket.MSG_DONTWAIT, 0)]


def stop_after(child, calls):
    """Returns whether its read is over."""
    seen = []
    tracing.run_to_call(child, lambda call, *_: call == GETPGRP)
    tracing.run_to_call(child, lambda call, *_: seen.append(call) or call == GETPPID or len(seen) > 2 * calls)
    return seen[-1] == GETPPID


def main():
    reader, writer = End("vm0"), End("vm1")
    for calls in range(1 if CONTROL else MOST_STOPS):
        connect(reader, writer)
        writer("c.send(bytes(1000))"), need_ring_bytes(reader)
        child, tell = reader("fork_reader(c)")
        tracing.seize(child), reader(f"os.write({tell}, b'!')")
        is_over = stop_after(child, calls)
        came = reader("read_beside(c)")
        os.kill(child, signal.SIGKILL), tracing.wait_for(child), reader("os.wait()")
        came.append(reader("c.recv(998, socket.MSG_WAITALL)"))
        if came != [1, 1, 998] or is_over:
            break
    print(f"with the child stopped after {calls} calls, the reads gave {came}")
    return came != [1, 1, 998]


run(main)
