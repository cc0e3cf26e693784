#!/usr/bin/python3
# Status: fixed
"""A program sends a process's smaps as Go's io.Copy does: by sendfile, or by read and write if the first call gives EINVAL.
On TCP the first call does. Here it succeeds, and EINVAL comes once the ring is full, too late for the program to fall back.

`control` sends a copy of the file.
"""

from rig.pair import CONTROL, End, connect, run

COPY = """results = []
while len(results) < 10000 and (not results or results[-1] not in (0, 'EINVAL', 'EAGAIN')):
    results.append(outcome(lambda: os.sendfile(c.fileno(), file.fileno(), None, 4 << 20)))
[sum(results[:-1]), results[-1]]"""


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    writer("pages = [mmap.mmap(-1, 4096) for _ in range(3000)]; file = open('/proc/self/smaps', 'rb', 0)\n0")
    CONTROL and writer("text = file.read(); file = tempfile.TemporaryFile(); file.write(text); file.seek(0)\n0")
    sent, last = writer("c.setblocking(False)\n" + COPY)
    print(f"sendfile sent {sent} bytes, and then gave {last}")
    return sent > 0 and last == "EINVAL"


run(main)
