#!/usr/bin/python3
# Status: fixed
"""A server forks just after it has written to thousands of clients that have yet to read. The agent is a moment late,
so most of the fork's requests find no room, and each socket then costs 125 ms. `control` has the clients read first.
"""

import time

from scenarios.crowd import FORK, all_have, make_crowd
from rig.pair import CONTROL, nw, run


def main():
    client, server = make_crowd(3000)
    server("for c in C: c.send(b'news')\n0")
    CONTROL and all_have(client, b"news")
    nw("lab", "pause", "host0")
    server.tell(FORK)
    time.sleep(0.5)
    nw("lab", "resume", "host0")
    if server.is_silent(30):
        print("the fork has not returned after 30 s")
        return True
    return not (CONTROL or all_have(client, b"news"))


run(main)
