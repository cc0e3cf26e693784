#!/usr/bin/python3
# Status: fixed
"""After bulk traffic a connection on rings takes about 5 MiB unread, where TCP's takes far more. So two
programs that both write before they read, and work on TCP, wait for each other for ever.

The two ends exchange 8 MiB messages in turn, and then both write 6 MiB at once.

Control: the last messages have 3 MiB.
"""

import socket

from rig.ends import meet, run, within


SIZE = 8 << 20


def exchange(s, first, size):
    buffer = bytearray(SIZE)
    for _ in range(150):
        if first:
            s.sendall(buffer)
        s.recv_into(buffer, SIZE, socket.MSG_WAITALL)
        if not first:
            s.sendall(buffer)
    grown = s.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
    meet()
    stuck = within(10, s.sendall, bytes(size)) == "HANG"
    if not stuck:
        s.recv(size, socket.MSG_WAITALL)
    return f"{'HANG writing' if stuck else 'wrote'} {size >> 10} KiB (SO_RCVBUF {grown >> 10} KiB)"


def server(s, trigger):
    return exchange(s, False, 6 << 20 if trigger else 3 << 20)


def client(s, trigger):
    return exchange(s, True, 6 << 20 if trigger else 3 << 20)


def is_right(said):
    return "HANG" not in said


run(is_right)
