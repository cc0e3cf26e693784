#!/usr/bin/python3
# Status: fixed
"""A server shuts a socket down while its ring has more bytes than the window takes. A watch must report the hang-up at once,
and a read that waits for all of a larger count must end.

In `control` the ring has few bytes.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.long_replies import grow_rings

SIZE = 100 if CONTROL else 400_000


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    server("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)")
    grow_rings(server, client, SIZE)
    server("hang_ups = select.epoll(); hang_ups.register(c, select.EPOLLRDHUP)\n0")
    client(f"c.sendall(bytes({SIZE}))"), need_ring_bytes(server)
    events = server("c.shutdown(socket.SHUT_RD)\nlen(hang_ups.poll(5))")
    read = server("background(lambda: c.recv(5 << 20, socket.MSG_WAITALL))(10)")
    print(f"the watch reports {events} events, and the read gives {read}")
    return events != 1 or not isinstance(read, int)


run(main)
