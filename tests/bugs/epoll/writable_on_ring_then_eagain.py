#!/usr/bin/python3
# Status: fixed
"""poll says that a socket is writable because its ring runs, and the write gives EAGAIN.

The writer has a small SO_SNDBUF. Its reader has read all that came over TCP, so the ring runs, but the
acknowledgements are late: here a rule drops them. Once the ring is full, the write goes to the kernel's full buffer.

`control` drops nothing.
"""

import subprocess

from rig.pair import CONTROL, NW, End, connect, run, warm

DROP_ACKS = "add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c tcp flags ack drop"
WRITE = """p = select.poll(); p.register(c, select.POLLOUT)
def write():
    sent = 0
    while p.poll(0):
        if (count := outcome(lambda: c.send(bytes(8000), socket.MSG_DONTWAIT))) == 'EAGAIN': return count
        sent += count
    return sent
0"""


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    writer("c.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096); c.setsockopt(6, socket.TCP_NODELAY, 1)\n" + WRITE)
    warm(writer, reader)
    if not CONTROL:
        subprocess.run([NW, "lab", "exec", "--plain", "vm0", "--", "nft", DROP_ACKS], check=True)
    for _ in range(10):
        if (sent := writer("write()")) == "EAGAIN":
            print("a write gave EAGAIN just after POLLOUT")
            return True
        reader(f"len(c.recv({sent}, socket.MSG_WAITALL)) if {sent} else 0")
    return False


run(main)
