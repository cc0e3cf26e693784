#!/usr/bin/python3
# Status: fixed
"""A peer is killed on unread ring bytes while a forked child of its half-closed writer polls by reading. That child
can get a clean end.

TCP_INFO can count a FIN that its state does not show yet, which looked like a byte from the peer. It is a race,
so there are many connections. `control` waits for each FIN before it reads.
"""

import collections
import os
import signal
import socket
import time

from rig.pair import CONTROL, End, NotSetUp, nw, outcome, run

COUNT = 200


def start_readers(listener):
    for _ in range(COUNT):
        if os.fork() == 0:
            c = listener.accept()[0]
            c.send(os.getpid().to_bytes(4))
            while c.recv(1) == b"x":
                c.send(b"x")
            c.send(b"."), signal.pause()


def end_of(c, reader, pause):
    os.kill(reader, signal.SIGKILL), time.sleep(pause)
    while (came := outcome(lambda: c.recv(1, socket.MSG_DONTWAIT))) == "EAGAIN":
        pass
    return came


def shut_down_and_become_a_child(sockets):
    for c in sockets:
        c.send(b"."), c.recv(1), c.send(b"unread"), c.shutdown(socket.SHUT_WR)
    if os.fork():
        os._exit(os.wait()[1])


def main():
    client, server = End("vm0"), End("vm1")
    server(f"start_readers(socket.create_server(('', 7000), backlog={COUNT}))")
    client(f"all = [socket.create_connection(({nw('lab', 'addr', 'vm1')!r}, 7000)) for _ in range({COUNT})]\n0")
    client("readers = [int.from_bytes(c.recv(4, socket.MSG_WAITALL)) for c in all]\n0")
    for _ in range(100):
        was_paired = nw("ss", "vm0").count(" shm ") == COUNT
        client("for _ in range(20): [c.send(b'x') for c in all], [c.recv(1) for c in all]\n0")
        if was_paired:
            break
    else:
        raise NotSetUp("the connections are not on rings")
    nw("lab", "pause", "host0")
    client("shut_down_and_become_a_child(all)")
    ends = collections.Counter(client(f"[end_of(*each, {0.02 * CONTROL}) for each in zip(all, readers)]"))
    print("the reads gave", dict(ends))
    return set(ends) != {"ECONNRESET"}


run(main)
