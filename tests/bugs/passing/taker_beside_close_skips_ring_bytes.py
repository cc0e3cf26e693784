#!/usr/bin/python3
# Status: fixed
"""A tracer stops a process just as the kernel has given it a socket by pidfd_getfd. The holder meanwhile closes the socket on
unread ring bytes, or is about to, or dies. The taker must get those bytes or be refused. `control` leaves the holder alone.
"""

import os

import tracing
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.taking import CLOSE, GET_DESCRIPTOR, take_and_read  # noqa: F401 (for the lines that are run)


def begin_to_close(holder, number):
    tracing.seize(holder.p.pid), holder.tell("c.close()")
    tracing.run_to_call(holder.p.pid, lambda call, first, *rest: (call, first) == (CLOSE, number))


def die(holder, _):
    holder.p.kill()
    os.waitid(os.P_PID, holder.p.pid, os.WEXITED | os.WNOWAIT)


def main():
    came = []
    for act in (lambda holder, _: holder("c.close()"), begin_to_close, die):
        holder, taker, peer = End("vm0"), End("vm0"), End("vm1")
        connect(holder, peer)
        peer("c.send(b'unread')"), need_ring_bytes(holder), taker("0")
        peer("os.waitpid(os.fork() or os._exit(0), 0)\nc.send(b'later!')")
        number = holder("c.fileno()")
        tracing.seize(taker.p.pid), taker.tell(f"take_and_read({holder.p.pid}, {number})")
        for _ in "entry", "exit":
            tracing.run_to_call(taker.p.pid, lambda call, *arguments: call == GET_DESCRIPTOR)
        CONTROL or act(holder, number)
        tracing.let_go(taker.p.pid)
        came.append(taker.hear())
        tracing.let_go(holder.p.pid)
    print("the taker got", came)
    return not set(came) <= ({"unread"} if CONTROL else {"unread", "refused"})


run(main, eager=True)
