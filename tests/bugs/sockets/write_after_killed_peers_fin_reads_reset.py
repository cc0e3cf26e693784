#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, a peer is killed with nothing unread. A write just after its FIN goes to the ring, and
the next calls must give what TCP's do: the end of file, and a broken pipe. A peer that has used its own ring
sends a reset in place of that FIN, so both kinds are tried.

A write just before the kill is unread at the death, and must still give ECONNRESET.
"""

import itertools
import os
import select
import signal
import socket
import time

from rig.pair import PLAIN, End, connect, nw, outcome, run

CALLS = {
    "read": lambda c: outcome(lambda: c.recv(1)),
    "write": lambda c: outcome(lambda: c.send(b"x")),
    "error": lambda c: os.strerror(c.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)),
    "poll": lambda c: (watch := select.poll()).register(c, 0) or watch.poll(5000)[0][1],
}
CASES = [
    (True, "read write", ["EOF", "EPIPE"]),
    (True, "poll error read write", [select.POLLERR | select.POLLHUP, "Broken pipe", "EOF", "EPIPE"]),
    (False, "read write", ["ECONNRESET", "EPIPE"]),
]


def has_ended(c):
    inode = str(os.fstat(c.fileno()).st_ino)
    return not any(row[9] == inode and row[3] == "01" for row in map(str.split, open("/proc/self/net/tcp")))


def stream_onto_ring(c):
    def data_segments():
        return c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:]

    c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    before = None
    while before != (before := data_segments()):
        c.send(b"x"), time.sleep(0.002)
    return c.send(b".")


def kill_and_write(c, peer, is_late, calls):
    """The reads keep the library's last look at the kernel recent, so that the write makes none."""
    is_late or c.send(b"x")
    os.kill(peer, signal.SIGKILL)
    while not has_ended(c):
        is_late and outcome(lambda: c.recv(1, socket.MSG_DONTWAIT))
    time.sleep(0.001)  # The two are ordered to within 0.2% of the time until the next call.
    is_late and c.send(b"x")
    return [CALLS[name](c) for name in calls.split()]


def is_wrong(a, b, is_late, calls, expected):
    came = a(f"kill_and_write(c, {b.p.pid}, {is_late}, {calls!r})")
    print("late" if is_late else "early", calls, "gave", came, "and TCP gives", expected)
    return came != expected


def main():
    cases = []
    for (is_late, calls, expected), has_written in itertools.product(CASES, [True, False]):
        a, b = End("vm0"), End("vm1")
        connect(a, b, rounds=None if has_written else 0)
        if not has_written:
            b.tell("while c.recv(1) != b'.': pass\n0")
            a("c.send(b'.')" if PLAIN else "stream_onto_ring(c)"), b.hear()
        cases.append((a, b, is_late, calls, expected))
    nw("lab", "pause", "host0")
    return any([is_wrong(*each) for each in cases])


run(main)
