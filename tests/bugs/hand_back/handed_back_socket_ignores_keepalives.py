#!/usr/bin/python3
# Status: fixed
"""A socket whose route has `quickack 1` is passed on after its peer has shut down for writing.

It then answers none of that peer's keepalives, so the peer gets ETIMEDOUT where TCP gives it the answer. The control
has an ordinary route.
"""

import socket

from rig.commands import nw, until
from rig.lab import lab
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need

FIN_WAIT2 = 5


def passed(c):
    one, other = socket.socketpair()
    socket.send_fds(one, [b"."], [c.fileno()]), c.close()
    return socket.socket(fileno=socket.recv_fds(other, 1, 1)[1][0])


def keep_alive(c):
    for option, value in (socket.TCP_KEEPIDLE, 1), (socket.TCP_KEEPINTVL, 1), (socket.TCP_KEEPCNT, 4):
        c.setsockopt(socket.IPPROTO_TCP, option, value)
    c.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)


def main():
    route = [nw("lab", "addr", "vm0"), "dev", "eth0", "quickack", "0" if CONTROL else "1"]
    lab("exec", "--plain", "vm1", "--", "ip", "route", "add", *route)
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("c.send(b'job')")
    need_ring_bytes(server)
    client("c.shutdown(socket.SHUT_WR)")
    state = "c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0]"
    need(until(lambda: client(state) == FIN_WAIT2, 30), "the FIN was not acknowledged")
    server("c = passed(c)\n0")
    client("keep_alive(c)\nanswer = background(lambda: c.recv(99))\nanswer(7)")
    server("c.send(c.recv(99))")
    print(came := client("answer(15)"))
    return came != 3


run(main)
