#!/usr/bin/python3
# Status: fixed
"""Once sockets have moved between the epoll sets of a server's threads, each message wakes all of those threads.

The sockets go on moving while every answer is checked. Then one of them stays in a set that it did not begin in. The other
threads must come to sleep through its messages, and those must be on rings again. All this is done with connections that have
tickets, and again with ones that the agent pairs.

Control: the sockets stay in their first sets.
"""

import re
import select
import socket
import threading
import time
from pathlib import Path

from rig import ends
from rig.warming import data_segments

THREADS = 4
MOVES = 25 * THREADS + 1
BATCH = 100
MOST_BATCHES = 60


def wakings(threads):
    status = "".join(Path(f"/proc/self/task/{thread.native_id}/status").read_text() for thread in threads)
    return sum(map(int, re.findall(r"^voluntary_ctxt_switches:\s*(\d+)", status, re.M)))


def server(s, trigger):
    sets = [select.epoll() for _ in range(THREADS)]
    sockets = {}

    def serve(index):
        while True:
            for number, _ in sets[index].poll():
                request = sockets[number].recv(100)
                if not request:
                    return
                if request.startswith(b"move") and trigger:
                    sets[index].unregister(number)
                    sets[(index + 1) % THREADS].register(number, select.EPOLLIN)
                sockets[number].sendall(request)

    threads = [threading.Thread(target=serve, args=[index], daemon=True) for index in range(THREADS)]
    for thread in threads:
        thread.start()
    del threads[MOVES % THREADS if trigger else 0]  # which ends up with the first socket
    while (order := s.recv(1)) in (b"+", b"?"):
        for its_set in sets if order == b"+" else []:
            accepted = ends.LISTENER.accept()[0]
            sockets[accepted.fileno()] = accepted
            its_set.register(accepted, select.EPOLLIN)
        if order == b"?":
            s.sendall(b"%12d" % wakings(threads))


def lose_tickets():
    """A process whose connections are too short to repay a claim asks for no tickets."""
    with socket.create_server(("127.0.0.1", 0)) as own:
        for _ in range(60):
            with socket.create_connection(own.getsockname()) as brief, own.accept()[0] as other:
                brief.send(b"x"), other.recv(1)


def move_and_stay(s, kept):
    s.sendall(b"+")
    sockets = [socket.create_connection((ends.ADDRESS, ends.PORT), timeout=30) for _ in range(THREADS)]
    kept += sockets

    def ask(one, request):
        one.sendall(request)
        assert one.recv(100) == request
        time.sleep(0.0005)

    def is_batch_on_rings(one):
        before = data_segments(one)
        for count in range(BATCH):
            ask(one, b"stay %d" % count)
        return ends.PLAIN or data_segments(one) == before

    def move_all(moves):
        for move in range(moves):
            for one in sockets:
                ask(one, b"move %d" % move)
                for count in range(move % 7):
                    ask(one, b"stay %d" % count)

    def others_wakings():
        s.sendall(b"?")
        return int(s.recv(12, socket.MSG_WAITALL))

    if not all(any(is_batch_on_rings(one) for _ in range(MOST_BATCHES)) for one in sockets):
        return "SETUP: a connection is not on rings"
    move_all(MOVES)
    for batch in range(1, MOST_BATCHES):
        if batch % 10 == 0:
            move_all(THREADS)  # A lane's desk may have come too late, and only a move earns another claim.
        before = others_wakings()
        is_on_rings = is_batch_on_rings(sockets[0])
        woken = others_wakings() - before
        if is_on_rings and woken < BATCH // 4:
            break
    return "on TCP" if not is_on_rings else "asleep" if woken < BATCH // 4 else f"woken {woken} times"


def client(s, _):
    kept = []
    claimed = move_and_stay(s, kept)
    lose_tickets()
    offered = move_and_stay(s, kept)
    s.sendall(b".")
    return f"{claimed}, {offered}"


ends.run(lambda said: said == "asleep, asleep")
