#!/usr/bin/python3
# Status: fixed
"""A connection is reset when it is passed on while another program of its VM dials the same server.

A hand-back disconnects the socket, which frees its port, and the other program's connect takes that. The VM
has 40 ports and a pool that has filled them, so that the race is met at once. `control` leaves the pool out.
"""

import errno
import socket
import threading

from rig.pair import CONTROL, End, need_ring_bytes, nw, run, warm

ROUNDS = 30


def keep_dialling(to):
    held = []
    while True:
        held.append(socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
        while held[-1].connect_ex(to) == errno.EADDRNOTAVAIL:
            pass


def start_pool(to):
    threading.Thread(target=keep_dialling, args=[to], daemon=True).start()


def pass_and_read(c):
    mine, theirs = socket.socketpair()
    socket.send_fds(mine, [b"x"], [c.fileno()])
    with socket.socket(fileno=socket.recv_fds(theirs, 1, 1)[1][0]) as passed:
        return passed.recv(100)


def main():
    a, b = End("vm0"), End("vm1")
    a("open('/proc/sys/net/ipv4/ip_local_port_range', 'w').write('40000 40039')")
    b("l = socket.create_server(('', 7000), backlog=500)\n0")
    to = (nw("lab", "addr", "vm1"), 7000)
    a(f"all = [socket.create_connection({to}) for _ in range({ROUNDS})]\n0")
    b(f"all = [l.accept()[0] for _ in range({ROUNDS})]\n0")
    CONTROL or End("vm0")(f"start_pool({to})")
    came = []
    for index in range(ROUNDS):
        for end in a, b:
            end(f"c = all[{index}]\n0")
        warm(a, b)
        b("c.send(b'answer')")
        need_ring_bytes(a)
        came.append(a("pass_and_read(c)"))
    print("the reads gave", came)
    return set(came) != {6}


run(main)
