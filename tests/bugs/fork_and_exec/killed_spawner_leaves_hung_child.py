#!/usr/bin/python3
# Status: fixed
"""A threaded server is killed while it spawns, and while another of its threads holds the guest's lock. The vfork child
waits for that lock for ever, and so keeps all the server's sockets open. `control` lets the other thread finish first.
"""

from scenarios.orphans import child_hangs, server_and_client, stop_child_of
from rig.pair import run


def main():
    server, client, forker = server_and_client()
    return child_hangs(server, client, forker, stop_child_of(server), server.p.kill)


run(main)
