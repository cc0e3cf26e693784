#!/usr/bin/python3
# Status: fixed
"""recv(MSG_WAITALL) has part of a message from the ring when the peer migrates. The peer then goes silent
and its route is withdrawn, so the connection times out with EHOSTUNREACH. The program gets the part and
then a clean end of file, and never an error.

Control: no MSG_WAITALL.
"""

import socket

from rig.ends import SIDE, meet, outside, run, within


def server(s, trigger):
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 2000)
    meet()
    outside("lab", "migrate", "vm1", "host1")
    outside("lab", "pause", "vm1")
    s.sendall(b"go on")
    route = ("unreachable", s.getpeername()[0])
    outside("lab", "exec", "--plain", "vm0", "--", "ip", "route", "add", *route)
    results = [within(25, s.recv, 100, socket.MSG_WAITALL if trigger else 0), within(25, s.recv, 90)]
    outside("lab", "exec", "--plain", "vm0", "--", "ip", "route", "del", *route)
    outside("lab", "resume", "vm1")
    outside("lab", "migrate", "vm1", "host0")
    return f"{results[0]}, then {results[1]}"


def client(s, trigger):
    s.sendall(b"first part")
    meet()
    SIDE.recv(1, socket.MSG_PEEK)


def is_right(said):
    return said == "b'first part', then EHOSTUNREACH"


run(is_right)
