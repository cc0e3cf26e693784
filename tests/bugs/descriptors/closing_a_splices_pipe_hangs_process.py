#!/usr/bin/python3
# Status: fixed
"""A splice from a blocking socket that has first waited for room in its pipe sleeps inside the socket's turn.
Another thread's close of the pipe then waits for that turn under process_lock, so it and every socket(),
close() or fork() of the process hang until the peer sends a byte.

`control` starts with an empty pipe.
"""

import os
import socket
import time

from rig.pair import CONTROL, End, background, connect, run


def relay(c, is_full):
    out, into = os.pipe()
    is_full and os.write(into, bytes(65536))
    c.send(b"request")
    background(lambda: os.splice(c.fileno(), into, 1000))
    time.sleep(0.3)
    is_full and os.read(out, 65536)
    time.sleep(0.3)
    closed = background(lambda: os.close(into) or "done")(3)
    return closed, background(lambda: socket.socket() and "done")(3)


def main():
    proxy, server = End("vm0"), End("vm1")
    connect(proxy, server)
    print("close(pipe), and then socket():", results := proxy(f"relay(c, {not CONTROL})"))
    return results != ["done", "done"]


run(main)
