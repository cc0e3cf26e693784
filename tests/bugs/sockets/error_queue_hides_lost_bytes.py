#!/usr/bin/python3
# Status: fixed
"""A client has a zero-copy completion that it has yet to collect, and a few unread bytes in its kernel's queue. Its peer
is killed on unread ring bytes, and the FIN is late: the client's VM is paused for that moment. The client then reads
a clean end of file. TCP never gives one there.

report_loss takes the error queue's POLLERR for a pending reset, reports nothing, and the slot is left.

`control` collects the completion first.
"""
import time
from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run, warm_onto_rings


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    a("c.setsockopt(1, 60, 1)\nc.send(b'z', 0x4000000)"), b("c.recv(1)")
    warm_onto_rings(a, b)
    if CONTROL:
        a("c.recvmsg(1, 200, socket.MSG_ERRQUEUE)\n0")
    a("c.send(bytes(1000))")
    need_ring_bytes(b)
    b("c.setsockopt(1, 60, 1)\nc.send(b'half an answer', 0x4000000)")
    nw("lab", "pause", "vm0")
    b.kill()
    time.sleep(1)
    nw("lab", "resume", "vm0")
    print("the reads ended with", result := a("background(lambda: drain(c))(8)"))
    return result == "EOF"


run(main)
