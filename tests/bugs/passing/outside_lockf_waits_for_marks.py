#!/usr/bin/python3
# Status: open
# Fault: A program outside Nearwire cannot `lockf` the whole of a socket that it inherited with unread ring bytes.
# Harm: results
# Rank: 95
# Why: The marks lie within the range that a lock on a whole file covers.
"""A program outside Nearwire inherits a connection that had unread ring bytes, and cannot lock it.

`control` has the bytes read first.
"""

import subprocess
import sys

from rig.pair import CONTROL, End, connect, need_ring_bytes, run

LOCKER = "import fcntl; fcntl.lockf(0, fcntl.LOCK_EX | fcntl.LOCK_NB)"


def can_outsider_lock(c):
    return subprocess.run([sys.executable, "-c", LOCKER], stdin=c, env={}).returncode == 0


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    writer("c.send(bytes(1000))")
    need_ring_bytes(reader)
    CONTROL and reader("c.recv(1000)")
    return not reader("can_outsider_lock(c)")


run(main)
