#!/usr/bin/python3
# Status: fixed
"""A process with two threads sends a file that it opened with O_DIRECT, by a blocking sendfile. On TCP one call sends it all.
Here the call returns short, at an offset that is not aligned, and the next one gives EINVAL.

`control` leaves O_DIRECT out. A file system that takes unaligned direct reads cannot show the bug.
"""

import tempfile

from rig.pair import CONTROL, End, connect, run

SIZE = 64 << 20


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    with tempfile.NamedTemporaryFile(dir="/var/tmp") as file:
        file.write(bytes(SIZE))
        file.flush()
        writer(f"background(lambda: time.sleep(60)); f = os.open({file.name!r}, os.O_RDONLY)\n0")
        if not CONTROL and writer("fcntl.fcntl(f, fcntl.F_SETFL, os.O_DIRECT)") == "EINVAL":
            print("the file system refuses O_DIRECT, so the file goes without")
        reader.tell("while c.recv(100_000): time.sleep(.002)\n0")
        sent = [writer(f"os.sendfile(c.fileno(), f, None, {SIZE})") for _ in range(2)]
    print(f"of {SIZE} bytes, two calls of sendfile gave", sent)
    return sent != [SIZE, 0]


run(main)
