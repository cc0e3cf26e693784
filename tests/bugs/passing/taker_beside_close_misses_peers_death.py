#!/usr/bin/python3
# Status: fixed
"""A process takes a socket whose holder is just closing it, and reads an end of file though the peer died on unread bytes.

It must be refused, or read a reset. In the control the holder closes afterwards.
"""

import tracing
from rig.pair import CONTROL, End, connect, need_ring_bytes, run

CLOSE, PIDFD_GETFD = 3, 438


def main():
    holder, taker, peer = End("vm0"), End("vm0"), End("vm1")
    connect(holder, peer)
    number = holder("c.send(b'request')\nc.fileno()")
    need_ring_bytes(peer)
    if not CONTROL:
        tracing.seize(holder.p.pid), holder.tell("c.close()")
        tracing.run_to_call(holder.p.pid, lambda *call: call[:2] == (CLOSE, number))
    peer.kill()
    taken = taker(f"ctypes.CDLL(None).syscall(PIDFD_GETFD, os.pidfd_open({holder.p.pid}), {number}, 0)")
    holder.tell("c.close()") if CONTROL else tracing.let_go(holder.p.pid)
    holder.hear()
    came = taker(f"os.read({taken}, 1)") if taken >= 0 else "a refusal"
    print("the taker got", came)
    return came not in ("ECONNRESET", "a refusal")


run(main)
