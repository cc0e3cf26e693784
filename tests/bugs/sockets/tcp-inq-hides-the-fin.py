#!/usr/bin/python3
# Status: fixed
"""TCP_INQ says 0 although the peer's FIN has arrived, so an edge-triggered loop never sees the end of file.

The kernel gives 1 there, "so that the program reads on". A loop that trusts it, as gRPC's does, waits for
the next edge, but the FIN's edge has been reported already. The peer sends a request and calls
shutdown(SHUT_WR).

Control: the loop reads until EAGAIN, and ignores TCP_INQ.
"""

import select
import socket
import struct
import time

from rig.ends import attempt, meet, run


TCP_INQ = 36


def server(s, trigger):
    s.setsockopt(socket.IPPROTO_TCP, TCP_INQ, 1)
    s.setblocking(False)
    loop = select.epoll()
    loop.register(s, select.EPOLLIN | select.EPOLLET)
    meet(), meet()
    time.sleep(0.2)  # the loop is busy while the request and the FIN arrive
    hints = []
    while loop.poll(5):
        while (message := attempt(s.recvmsg, 4096, 64)) != "EAGAIN":
            if not message[0]:
                return f"end of file, after TCP_INQ {hints}"
            hints.append(struct.unpack("i", message[1][0][2])[0])
            if trigger and hints[-1] == 0:
                break
    return f"HANG: no event for 5 s, after TCP_INQ {hints}"


def client(s, trigger):
    meet()
    s.sendall(b"request")
    s.shutdown(socket.SHUT_WR)
    meet()


def is_right(said):
    return said.startswith("end of file")


run(is_right)
