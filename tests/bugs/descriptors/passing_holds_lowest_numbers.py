#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, a thread passes a socket that has unread ring bytes, and is stopped in the send. Another thread's new
descriptors skip a free number.

`control` leaves the agent running.
"""

import tracing
from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run

SENDMSG = 46


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    b("c.send(b'unread')"), need_ring_bytes(a)
    carrier = a("mine, theirs = socket.socketpair(); told = threading.Event()\nmine.fileno()")
    a("t = threading.Thread(target=lambda: (told.wait(), socket.send_fds(mine, [b'x'], [c.fileno()]))); t.start()\n0")
    lowest = a("numbers = [os.dup(0), os.dup(0)]; list(map(os.close, numbers))\nnumbers")
    CONTROL or nw("lab", "pause", "host0")
    tracing.seize(thread := a("t.native_id"))
    a("told.set()")
    tracing.run_to_call(thread, lambda number, first, *_: (number, first) == (SENDMSG, carrier))
    print("the new descriptors are", came := a("[os.dup(0), os.dup(0)]"), "and the lowest free were", lowest)
    tracing.let_go(thread)
    return came != lowest


run(main)
