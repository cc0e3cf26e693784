#!/usr/bin/python3
# Status: fixed
"""A forked child sets a negative SO_RCVTIMEO and exits. Once rings are back, its parent's read waits all the same.

A second child then takes the timeout off, and the read must wait again. In the control the parent makes both changes.
"""

from rig.commands import until
from rig.pair import CONTROL, PLAIN, End, connect, run

DATA_SEGMENTS = "c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:].hex()"


def exchanges_by_ring(parent, peer):
    """The parent polls, since its reads may not wait."""
    before = peer(DATA_SEGMENTS)
    parent.tell("for _ in range(50): select.select([c], [], []); c.send(c.recv(1))\n0")
    peer("for _ in range(50): c.send(b'x'); c.recv(1)\n0"), parent.hear()
    return PLAIN or peer(DATA_SEGMENTS) == before


def set_timeout(parent, peer, seconds):
    change = f"c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack('ll', {seconds}, 0))"
    parent(change if CONTROL else f"os.fork() or ({change}, os._exit(0))\nos.wait()")
    until(lambda: exchanges_by_ring(parent, peer), 60, "rings")


def main():
    parent, peer = End("vm0"), End("vm1")
    connect(parent, peer)
    set_timeout(parent, peer, -1)
    came = parent("background(lambda: c.recv(1))(15)")
    print("with a negative timeout the read gave", came)
    if came != "EAGAIN":
        return True
    set_timeout(parent, peer, 0)
    came = parent("background(lambda: c.recv(1))(0.3)")
    print("with none it gave", came)
    return came != "BLOCKED"


run(main)
