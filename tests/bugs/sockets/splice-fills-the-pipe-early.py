#!/usr/bin/python3
# Status: fixed
"""A request that fits a pipe on TCP does not fit on rings, so a program that splices it whole hangs for
ever.

The server splices each 64 KiB request into an empty default pipe (64 KiB) and only then drains it, as
nbd-server does with `splice = true`. On rings it stops at 65,520 bytes, and the next splice waits for room
in its own pipe. Requests that are written in pieces of 2,100 bytes stop at 33,600.

Control: requests of 32 KiB.
"""

import os
import socket
import time

from rig.ends import run, within


def server(s, trigger):
    size, (out, into), got = 65536 if trigger else 32768, os.pipe(), [0]

    def take_request():
        while got[0] < size:
            got[0] += os.splice(s.fileno(), into, size - got[0])

    for request in range(1, 31):
        got[0] = 0
        if within(5, take_request) == "HANG":
            s.shutdown(socket.SHUT_WR)
            return f"request {request}: HANG with {got[0]} of {size} bytes in the pipe"
        os.read(out, size)
        s.send(b"x")
    return "30 requests served"


def client(s, trigger):
    for _ in range(30):
        s.sendall(bytes(65536 if trigger else 32768))
        if not s.recv(1):
            break
        time.sleep(0.01)


def is_right(said):
    return said == "30 requests served"


run(is_right)
