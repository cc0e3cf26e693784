#!/usr/bin/python3
# Status: fixed
"""A thread closes a file that another is sending, opens it again and locks it. When the sendfile ends, the
guest closes its private copy, which silently drops that lock: a second process gets it too.

`control` closes the file only after the sendfile.
"""

import fcntl
import os
import tempfile

from rig.pair import CONTROL, End, connect, outcome, run


def is_locked(path):
    with open(path, "r+") as file:
        return outcome(lambda: fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)) is not None


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    with tempfile.NamedTemporaryFile(dir=os.path.dirname(os.path.abspath(__file__))) as file:
        file.truncate(30 << 20)
        lock = f"os.close(f); g = os.open({file.name!r}, os.O_RDWR); fcntl.lockf(g, fcntl.LOCK_EX)\n0"
        writer(f"f = os.open({file.name!r}, os.O_RDONLY)\n0")
        writer("sent = background(lambda: os.sendfile(c.fileno(), f, 0, 30 << 20)); time.sleep(.5)\n0")
        CONTROL or writer(lock)
        reader("c.recv(30 << 20, socket.MSG_WAITALL)")
        print("sendfile gave", writer("sent()"))
        CONTROL and writer(lock)
        print("the writer still has its lock:", kept := is_locked(file.name))
    return not kept


run(main)
