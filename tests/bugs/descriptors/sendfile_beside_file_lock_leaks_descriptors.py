#!/usr/bin/python3
# Status: fixed
"""A file is closed under another thread's sendfile, opened again and locked. A descriptor of it is never closed.

The control takes no lock.
"""

import os
from pathlib import Path

from rig.pair import CONTROL, End, connect, run

SIZE = 30 << 20


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    name = writer("file = tempfile.NamedTemporaryFile()\nfile.truncate(SIZE)\nfile.name")
    writer("first = open(file.name)\nsender = background(lambda: os.sendfile(c.fileno(), first.fileno(), 0, SIZE))\n0")
    reader("c.recv(1)")
    writer(f"first.close()\nsecond = open(file.name, 'r+')\n{CONTROL} or fcntl.lockf(second, fcntl.LOCK_EX)")
    reader("c.recv(SIZE - 1, socket.MSG_WAITALL)")
    writer("sender(15), second.close(), file.close()")
    left = [each.name for each in Path(f"/proc/{writer.p.pid}/fd").iterdir() if os.path.realpath(each).startswith(name)]
    print("descriptors of the file that are left:", left)
    return bool(left)


run(main)
