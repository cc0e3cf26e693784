#!/usr/bin/python3
# Status: fixed
"""A VM has two links, and routes by source address, as a cloud's images do for a second interface. Its first
link leads to a gateway that masquerades. A program passes on a connection from the second address, with an
unread byte in its ring. The agent's probe after the hand-back ignores the source's routes and leaves by the
first link, so the peer sees a stranger, and its answer resets the healthy connection. No fault is involved.

`control`: the socket is not passed.
"""

import time

from rig.hosts import CONTROL, need, run
from scenarios.two_links import dial_from_second_link

PASS = """
mine, theirs = socket.socketpair()
socket.send_fds(mine, [b'x'], [S['c'].fileno()])
S['c'].close()
S['c'] = socket.socket(fileno=socket.recv_fds(theirs, 1, 1)[1][0])
"""


def case():
    one, client = dial_from_second_link()
    for _ in range(50):
        need(client("talk('c', 50)") == "ok", "the connection does not work")
        if on_rings := " shm " in one.nw("ss client"):
            break
        time.sleep(0.1)
    need(on_rings and client("talk('c', 50)") == "ok", "the connection is not on rings")
    client("[S['c'].send(b'x'), select.select([S['c']], [], [], 5)] and None")
    if not CONTROL:
        client(PASS)
    time.sleep(1)
    said = client("talk('c', 2)")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
