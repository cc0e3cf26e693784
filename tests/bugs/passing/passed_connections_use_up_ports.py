#!/usr/bin/python3
# Status: fixed
"""A client passes on sockets that have unread ring bytes. Their ports must stay free for other destinations, or in a VM
with 8 ports a later `connect` gives EADDRNOTAVAIL.

`control` passes the sockets with nothing unread.
"""

import socket

from rig.pair import CONTROL, End, need_ring_bytes, nw, run, warm_onto_rings


def pass_and_close(c):
    mine, theirs = socket.socketpair()
    socket.send_fds(mine, [b"x"], [c.fileno()])
    with c, socket.socket(fileno=socket.recv_fds(theirs, 1, 1)[1][0]) as passed:
        passed.setblocking(False)
        return passed.recv(9)


def main():
    a, b = End("vm0"), End("vm1")
    a("open('/proc/sys/net/ipv4/ip_local_port_range', 'w').write('40000 40007')")
    for port in range(7000, 7012):
        b(f"l = socket.create_server(('', {port}))\n0")
        if error := a(f"(c := socket.socket()).connect(({nw('lab', 'addr', 'vm1')!r}, {port}))"):
            print("connection", port - 6999, "gave", error)
            return True
        b("c = l.accept()[0]\n0")
        warm_onto_rings(a, b)
        CONTROL or b("c.send(b'answer')")
        need_ring_bytes(a)
        a("pass_and_close(c)"), b("c.close()")
    return False


run(main)
