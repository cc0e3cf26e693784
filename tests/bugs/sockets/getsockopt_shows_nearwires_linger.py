#!/usr/bin/python3
# Status: fixed
"""getsockopt shows the SO_LINGER that Nearwire holds for unread bytes, if they are read just then.

The peer has shut down. One thread asks again and again, while another reads the last byte. `control` has
that one only peek.
"""

import socket
import threading

from rig.pair import CONTROL, End, connect, need_ring_bytes, run

SOCKETS = 40


def count_wrong_answers(sockets, flags):
    wrong = 0
    for each in sockets:
        (reading := threading.Timer(0.002, each.recv, [1, flags])).start()
        while reading.is_alive():
            wrong += each.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER, 8) != bytes(8)
    return wrong


def main():
    reader, writer = End("vm0"), End("vm1")
    for end in reader, writer:
        end("sockets = []\n0")
    for _ in range(SOCKETS):
        connect(reader, writer)
        writer("sockets.append(c)\nc.send(b'x')")
        reader("sockets.append(c)")
    need_ring_bytes(reader)
    writer("[each.shutdown(socket.SHUT_WR) for each in sockets]")
    wrong = reader(f"count_wrong_answers(sockets, {socket.MSG_PEEK * CONTROL})")
    print(wrong, "answers showed a linger that the program had not set")
    return wrong > 0


run(main)
