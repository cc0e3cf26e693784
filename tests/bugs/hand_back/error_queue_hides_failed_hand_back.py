#!/usr/bin/python3
# Status: fixed
"""The agent's recall fails. The reader's socket has a zero-copy completion that it has yet to collect. Its read must give
the recalled bytes or fail, and never give the bytes that follow them, or an end of file.

`control` collects the completion first.
"""

from rig.commands import until
from rig.pair import CONTROL, End, connect, need_ring_bytes, run, warm_onto_rings
from scenarios.held_recall import HeldRecall


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    reader("c.setsockopt(1, 60, 1)\nc.send(b'z', 0x4000000)"), writer("c.recv(1)")
    warm_onto_rings(reader, writer)
    until(lambda: reader("p = select.poll(); p.register(c, 0)\np.poll(0)"), 60, "the completion")
    CONTROL and reader("c.recvmsg(1, 200, socket.MSG_ERRQUEUE)\n0")
    recall = HeldRecall(writer, "sendmsg:error=EIO")
    writer("c.send(b'first')"), need_ring_bytes(reader)
    reader("c.setsockopt(1, socket.SO_RCVLOWAT, 2)"), recall.await_send()
    writer("c.send(b'second', socket.MSG_NOSIGNAL)"), writer("c.close()"), recall.end()
    came = [reader("c.recv(11, socket.MSG_WAITALL).decode()")]
    came += [reader("c.recv(99)")] if came == ["first"] else []
    print("the reads gave", came)
    return came not in (["ECONNRESET"], ["first", "ECONNRESET"], ["firstsecond"])


run(main)
