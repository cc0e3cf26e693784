#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, a fork should wait one second in all. It naps 25 times more for each socket whose peer has
bytes unread. `control` has the clients read first.
"""

from scenarios.crowd import FORK, all_have, figure_of, make_crowd
from rig.pair import CONTROL, nw, run

COUNT = 500


def main():
    client, server = make_crowd(COUNT)
    server("for c in C: c.send(b'news')\n0")
    CONTROL and all_have(client, b"news")
    nw("lab", "pause", "host0")
    before = figure_of(server, "voluntary")
    server(FORK)
    print(f"a fork with {COUNT} sockets slept", sleeps := figure_of(server, "voluntary") - before, "times")
    return sleeps > 2 * COUNT or not (CONTROL or all_have(client, b"news"))


run(main)
