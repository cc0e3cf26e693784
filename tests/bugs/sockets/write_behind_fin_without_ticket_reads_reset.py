#!/usr/bin/python3
# Status: open
# Fault: On a connection with no ticket, as under QEMU, a program that writes within 8 ms of its killed peer's FIN can read `ECONNRESET` in place of the end of file.
# Harm: results
# Rank: 20
# Why: Only a ticket dates the FIN.
# Tries: 80
"""With the agent frozen, a peer is killed with nothing unread. A write just after its FIN goes to the ring,
and the next read gives ECONNRESET. TCP loses that byte too, but its read gives the end of file.

`control` waits 50 ms before the write.
"""

import os
import signal
import time

from rig.pair import CONTROL, End, connect, nw, outcome, run


def has_ended(c):
    inode = str(os.fstat(c.fileno()).st_ino)
    return not any(row[9] == inode and row[3] == "01" for row in map(str.split, open("/proc/self/net/tcp")))


def kill_and_write(c, peer, pause):
    time.sleep(0.01)
    c.send(b"x"), c.recv(1)
    os.kill(peer, signal.SIGKILL)
    while not has_ended(c):
        pass
    time.sleep(pause)
    return outcome(lambda: c.send(b"x") and c.recv(1))


def main():
    pairs = [(End("vm0"), End("vm1")) for _ in range(8)]
    for a, b in pairs:
        connect(a, b)
        b("background(lambda: c.send(c.recv(1))) and 0")
    nw("lab", "pause", "host0")
    ends = [a(f"kill_and_write(c, {b.p.pid}, {0.05 * CONTROL})") for a, b in pairs]
    print("the reads gave", ends)
    return set(ends) != {"EOF"}


run(main, options=["--set", "cgroup="])
