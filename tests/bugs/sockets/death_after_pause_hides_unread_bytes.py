#!/usr/bin/python3
# Status: open
# Fault: A VM is paused with unread ring bytes, and their reader is killed as it resumes. The writer reads an end of file where TCP gives a reset. It has read all that the reader sent.
# Harm: results
# Rank: 70
# Why: The bytes were recalled in the pause, and have yet to reach the reader's kernel when that sends its FIN.
"""In `control` the reader is killed once the recalled byte has arrived."""

from rig.commands import nw, until
from rig.pair import CONTROL, PLAIN, End, connect, has_ring_bytes, need_ring_bytes, run

RESENT = "c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[2]"


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    writer("c.send(b'x')")
    need_ring_bytes(reader)
    nw("lab", "pause", "vm1")
    PLAIN or until(lambda: writer(RESENT) >= 3, 30, "the recall to be sent again and again")
    CONTROL or reader.p.kill()
    nw("lab", "resume", "vm1")
    if CONTROL:
        until(lambda: not has_ring_bytes(reader), 30, "the byte")
        reader.kill()
    print("expected: ECONNRESET\ncame:    ", came := writer("c.recv(1)"))
    return came != "ECONNRESET"


run(main)
