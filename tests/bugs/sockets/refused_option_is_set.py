#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, an option that needs the unread ring bytes handed back gives ENOBUFS. It must then not be set.

`control` leaves the agent running.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    b("c.send(b'unread')")
    need_ring_bytes(a)
    if not CONTROL:
        nw("lab", "pause", "host0")
    error = a("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2)")
    mark = a("c.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT)")
    print(f"the call gave {error or 'no error'}, and the option is {mark}")
    return mark != (1 if error else 2)


run(main)
