#!/usr/bin/python3
# Status: fixed
"""Both ends have shut down, and one has unread ring bytes and a zero-copy completion that it has yet to collect. With the
agent frozen it enters a sandbox, which costs it those bytes. Its read must fail, and gives a clean end of file.

`control` collects the completion first.
"""

from rig.commands import until
from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run, warm_onto_rings
from rig.verdict import need
from scenarios.sandbox import allow_all_by_seccomp  # noqa: F401

CLOSED = 7


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    reader("c.setsockopt(1, 60, 1)\nc.send(b'z', 0x4000000)"), writer("c.recv(1)")
    warm_onto_rings(reader, writer)
    until(lambda: reader("p = select.poll(); p.register(c, 0)\np.poll(0)"), 60, "the completion")
    CONTROL and reader("c.recvmsg(1, 200, socket.MSG_ERRQUEUE)\n0")
    writer("c.send(b'unread')")
    need_ring_bytes(reader)
    nw("lab", "pause", "host0")
    writer("c.shutdown(socket.SHUT_WR)"), reader("c.shutdown(socket.SHUT_WR)")
    until(lambda: reader("c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0]") == CLOSED, 60, "both FINs")
    need(reader("allow_all_by_seccomp()"), "the filter was refused")
    print("the read gave", came := reader("c.recv(99)"))
    return came == "EOF"


run(main)
