#!/usr/bin/python3
# Status: fixed
"""Workers pass on sockets that are shut down both ways and have a last message unread. Some lose it.

All were accepted on one port from one client, so their hand-backs need the same stand-in flow.
`control` lets the workers take turns.
"""

import socket
import time

from rig.pair import CONTROL, End, need_ring_bytes, nw, outcome, run, warm_onto_rings

WORKERS, EACH = 4, 25


def pass_and_read(c):
    mine, theirs = socket.socketpair()
    socket.send_fds(mine, [b"x"], [c.fileno()])
    with socket.socket(fileno=socket.recv_fds(theirs, 1, 1)[1][0]) as passed:
        return f"{outcome(lambda: passed.recv(99))}, {outcome(lambda: passed.recv(99))}"


def main():
    client, workers = End("vm0"), [End("vm1") for _ in range(WORKERS)]
    to = (nw("lab", "addr", "vm1"), 7000)
    for worker in workers:
        worker("l, all = socket.create_server(('', 7000)), []\n0")
        for _ in range(EACH):
            client(f"c = socket.create_connection({to})\n0")
            worker("all.append(c := l.accept()[0])")
            warm_onto_rings(client, worker)
            client("c.send(b'last words')")
            need_ring_bytes(worker)
            client("c.close()")
            worker("c.shutdown(socket.SHUT_WR)")
        worker("l.close()")
    time.sleep(0.2)
    came = []
    for worker in workers:
        worker.tell("[pass_and_read(c) for c in all]")
        came += worker.hear() if CONTROL else []
    for worker in [] if CONTROL else workers:
        came += worker.hear()
    print("the reads gave", set(came))
    return set(came) != {"10, EOF"}


run(main)
