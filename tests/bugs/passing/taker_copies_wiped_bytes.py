#!/usr/bin/python3
# Status: fixed
"""A process takes a socket with pidfd_getfd just as its holder, which has forked, closes it. The taker must get the unread
bytes or be refused, and never zeros or a gap. `control` leaves the socket open.
"""

import tracing
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.taking import CLOSE, GET_DESCRIPTOR, take_and_read  # noqa: F401 (for the lines that are run)


def main():
    came = []
    for stops_left in range(0, 16, 2):  # after it has the descriptor, and after each of its next system calls
        holder, taker, peer = End("vm0"), End("vm0"), End("vm1")
        for name in ("neighbour", "taken"):
            connect(holder, peer)
            peer(f"{name} = c\nc.send(b'unread')"), need_ring_bytes(holder), holder(f"{name} = c\n0")
        number = holder("os.waitpid(os.fork() or os._exit(0), 0)\nc.fileno()")
        peer("c.send(b'later!')"), taker("0")

        def is_wanted(call, *arguments):
            nonlocal stops_left
            stops_left -= 1
            return stops_left < 0

        tracing.seize(taker.p.pid), tracing.seize(holder.p.pid)
        taker.tell(f"take_and_read({holder.p.pid}, {number})")
        tracing.run_to_call(taker.p.pid, lambda call, *_: call == GET_DESCRIPTOR)
        tracing.run_to_call(taker.p.pid, is_wanted)
        if not CONTROL:
            holder.tell("c.close()")
            tracing.run_to_call(holder.p.pid, lambda call, first, *rest: (call, first) == (CLOSE, number))
        tracing.let_go(taker.p.pid)
        came.append(taker.hear())
        tracing.let_go(holder.p.pid)
    print("the taker got", came)
    return not set(came) <= {"unread", "refused"}


run(main)
