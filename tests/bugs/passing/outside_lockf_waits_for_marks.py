#!/usr/bin/python3
# Status: open
# Fault: A program outside Nearwire cannot `lockf` the whole of a socket that was handed to it by one of several forked holders.
# Harm: results
# Rank: 95
# Why: The marks lie within the range that a lock on a whole file covers.
"""A program outside Nearwire inherits a connection that had unread ring bytes, from a forked child that has read from it.
It cannot lock the socket.

`control` has the first holder start the program.
"""

import os
import subprocess
import sys

from rig.pair import CONTROL, End, connect, need_ring_bytes, run

LOCKER = "import fcntl; fcntl.lockf(0, fcntl.LOCK_EX | fcntl.LOCK_NB)"


def can_outsider_lock(c):
    return subprocess.run([sys.executable, "-c", LOCKER], stdin=c, env={}).returncode == 0


def can_childs_outsider_lock(c):
    if os.fork() == 0:
        c.recv(1), os.dup2(c.fileno(), 0)
        os.execve(sys.executable, [sys.executable, "-c", LOCKER], {})
    return os.wait()[1] == 0


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    writer("c.send(bytes(1000))")
    need_ring_bytes(reader)
    return not reader("can_outsider_lock(c)" if CONTROL else "can_childs_outsider_lock(c)")


run(main)
