#!/usr/bin/python3
# Status: fixed
# Needs: quiet
"""A socket is passed on after its peer has closed cleanly, and that peer's kernel has forgotten the connection.

The hand-back's probe draws a reset, so the socket shows POLLERR and EPIPE, where TCP shows only its bytes and their
end. A short `tcp_fin_timeout` spares the script a minute. The control passes the socket before the close.
"""

import select
import socket

from rig.commands import until
from rig.lab import lab
from rig.pair import CONTROL, End, connect, need_ring_bytes, outcome, run
from rig.verdict import need


def passed(c):
    one, other = socket.socketpair()
    socket.send_fds(one, [b"."], [c.fileno()]), c.close()
    return socket.socket(fileno=socket.recv_fds(other, 1, 1)[1][0])


def look(c):
    poller = select.poll()
    poller.register(c, 0)
    poller.poll(500)  # an acknowledgement that the kernel has put off would draw the reset too
    poller.modify(c, select.POLLIN)
    events, error = poller.poll(0)[0][1], c.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
    return [events, error, outcome(lambda: c.recv(99)), outcome(lambda: c.recv(99))]


def main():
    lab("exec", "--plain", "vm0", "--", "sysctl", "net.ipv4.tcp_fin_timeout=1")
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("c.send(b'job')")
    need_ring_bytes(server)
    CONTROL and server("c = passed(c)\n0")
    client("c.close()")
    need(until(lambda: not lab("exec", "--plain", "vm0", "--", "ss", "-Htan"), 30), "the client's socket stays")
    CONTROL or server("c = passed(c)\n0")
    print(seen := server("look(c)"))
    return seen != [select.POLLIN, 0, 3, "EOF"]


run(main)
