#!/usr/bin/python3
# Status: fixed
"""A fork saves each socket's few unread bytes in a page of their own, which can get a large server OOM-killed. They
should take no more than they did in the pool. `control` reads them first.
"""

from scenarios.crowd import FORK, all_have, figure_of, make_crowd
from rig.pair import CONTROL, run

COUNT, CHUNK = 2000, 512


def main():
    client, server = make_crowd(COUNT)
    client("for c in C: c.send(b'0123456789')\n0")
    CONTROL and all_have(server, b"0123456789")
    before = figure_of(server, "RssAnon")
    server(FORK)
    print("the fork took", each := (figure_of(server, "RssAnon") - before) * 1024 // COUNT, "bytes a socket")
    return each > CHUNK or not (CONTROL or all_have(server, b"0123456789"))


run(main)
