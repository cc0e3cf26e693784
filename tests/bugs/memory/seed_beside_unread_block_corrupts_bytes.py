#!/usr/bin/python3
# Status: fixed
"""On a host that is short of memory, a reader that pauses for 25 s on unread bytes gets wrong ones.

The idle pool gets a seed beside the block that holds them. If the writer then adds a little and exits, that
block is punched out. If another connection gets busy instead, the seed's chunks are given out twice.
`control` leaves the pause out.
"""

import os
import time

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run

FIRST = b"".join(bytes([letter]) * 4000 for letter in b"ABCDEFGHIJKLMNOP")
LAST = b"z" * 1000


def is_rest_right(c, taken):
    came = b""
    while more := c.recv(4000):
        came += more
    return came == (FIRST + LAST)[taken:]


def leave_unread(taken):
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    for end in reader, writer:
        end("other = c\n0")
    connect(reader, writer)
    writer("for start in range(0, len(FIRST), 4000): c.sendall(FIRST[start:][:4000])\n0")
    reader(f"c.recv({taken}, socket.MSG_WAITALL)")
    need_ring_bytes(reader)
    return reader, writer


def main():
    nw("agent", "--state-dir", f"/run/nearwire/labs/{os.environ['NEARWIRE_LAB']}/hosts/host0", "budget", "1MiB")
    (punched, leaver), (regrown, stayer) = leave_unread(36000), leave_unread(50000)
    time.sleep(0 if CONTROL else 25)
    leaver("c.sendall(LAST); c.close()\n0")
    leaver.kill()
    stayer("c.sendall(LAST)")
    regrown.tell("for _ in range(300): other.recv(20000, socket.MSG_WAITALL); other.send(b'x')\n0")
    stayer("for _ in range(300): other.sendall(b'#' * 20000); other.recv(1); time.sleep(.002)\nc.close()")
    regrown.hear()
    right = [punched("is_rest_right(c, 36000)"), regrown("is_rest_right(c, 50000)")]
    print("the rest was right after the writer's exit, and after the pool's growth:", right)
    return right != [True, True]


run(main)
