#!/usr/bin/python3
# Status: fixed
"""A server shuts a socket down while its ring has more bytes than the window takes. A watch must report the hang-up at once,
and a read that waits for all of a larger count must end. So must the reads of a child that was forked before a shutdown
with the agent frozen, and they must give the ring's bytes first.

In `control` the ring has few bytes, and the agent runs.
"""

import json
import os

from rig.lab import lab
from rig.pair import CONTROL, End, background, connect, drain, need_ring_bytes, outcome, run
from scenarios.long_replies import grow_rings

SIZE = 100 if CONTROL else 400_000


def start_child(c):
    """It reads once its parent has ended, and answers in its place."""
    cue, cues = os.pipe()
    if os.fork() == 0:
        os.close(cues), os.read(cue, 1)
        print(json.dumps(background(lambda: [outcome(lambda: c.recv(9)), drain(c)])(18)), flush=True)
        os._exit(0)


def hangs_child():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    CONTROL or lab("pause", "host0")
    client("c.send(b'request')"), need_ring_bytes(server)
    server("start_child(c), c.shutdown(socket.SHUT_RD)")
    server.tell("os._exit(0)"), server.p.wait(), server.is_silent(2)
    CONTROL or lab("resume", "host0")
    print("the child reads", came := server.hear())
    return came != [7, "EOF"]


def hangs_long_read():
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


run(lambda: any([hangs_long_read(), hangs_child()]))
