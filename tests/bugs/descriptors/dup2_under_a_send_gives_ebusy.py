#!/usr/bin/python3
# Status: fixed
"""dup2 onto a socket fails with EBUSY while another thread streams a file to it with sendfile.

That is how Java closes a socket that has a call under way. `control` leaves the sendfile out.
"""

import collections
import os
import socket
import tempfile
import time

from rig.pair import CONTROL, End, background, connect, outcome, run


def stream(c, file):
    while True:
        os.sendfile(c.fileno(), file.fileno(), 0, 1 << 30)


def replace_under_call(c, is_control):
    file = tempfile.TemporaryFile()
    file.truncate(1 << 30)
    dead = socket.socketpair()[0]
    sending = background(lambda: time.sleep(1) if is_control else stream(c, file))
    time.sleep(0.5)
    result = outcome(lambda: os.dup2(dead.fileno(), c.fileno()) and "done")
    result == "done" or c.shutdown(socket.SHUT_RDWR)
    sending(5)
    return result


def main():
    writer, reader = End("vm0"), End("vm1")
    results = collections.Counter()
    for _ in range(20):
        connect(writer, reader)
        reader.tell("b = bytearray(1 << 20)\nwhile c.recv_into(b, 1 << 20, socket.MSG_TRUNC): pass\n0")
        results[writer(f"replace_under_call(c, {CONTROL})")] += 1
        reader.hear()
    print("dup2:", dict(results))
    return set(results) != {"done"}


run(main)
