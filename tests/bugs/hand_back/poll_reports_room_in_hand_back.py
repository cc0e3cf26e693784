#!/usr/bin/python3
# Status: fixed
"""A socket's send buffer is full for good, and a byte is unread. One thread polls it for room while another calls system().
poll must not say POLLOUT while the agent recalls that byte, which strace draws out.

Control: the socket has FD_CLOEXEC.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.held_recall import HeldRecall

HAS_ROOM = "waits = select.poll(); waits.register(c, select.POLLOUT)\nbool(waits.poll(0))"


def main():
    writer, peer = End("vm0"), End("vm1")
    connect(writer, peer)
    writer(f"c.set_inheritable({not CONTROL})\nc.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 100_000)")
    writer("fill(c)")
    recall = HeldRecall(peer)
    peer("c.send(b'y')"), need_ring_bytes(writer)
    writer("command = background(lambda: ctypes.CDLL(None).system(b'true'))\n0")
    recall.await_send()
    during = writer(HAS_ROOM)
    recall.end()
    after = writer(f"command(15)\n{HAS_ROOM}")
    print(f"POLLOUT during the command: {during}, and after it, with nothing written: {after}")
    return during and not after


run(main)
