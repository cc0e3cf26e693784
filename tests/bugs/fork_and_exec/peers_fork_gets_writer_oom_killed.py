#!/usr/bin/python3
# Status: fixed
"""A client's bursts have grown a channel's pool, for which the agent has paid. The busy server forks a child that sleeps.
That must not free the pages, since the client's next writes would make them again at its own cost. A client near its
memory limit was killed for that. Nor may the child map the pool, with its old bytes.
`control` has no fork.
"""

import os
from pathlib import Path

from rig.pair import CONTROL, End, connect, run, warm
from rig.verdict import need

BURST = 450_000


def channels_of(pid):
    return [row.split()[0] for row in Path(f"/proc/{pid}/maps").read_text().splitlines() if "nearwire-channel" in row]


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    warm(client, server, 2000)
    channel = open(f"/proc/{server.p.pid}/map_files/{channels_of(server.p.pid)[0]}", "rb")
    for _ in range(200):
        server.tell(f"time.sleep(.05)\nc.recv({BURST}, socket.MSG_WAITALL)")
        client(f"c.sendall(b'S' * {BURST})")
        server.hear()
        warm(client, server, 5)
        if (before := 512 * os.fstat(channel.fileno()).st_blocks) > BURST:
            break
    need(before > BURST, "the pool did not grow")
    inherited = [] if CONTROL else channels_of(server("os.fork() or time.sleep(99)"))
    after = 512 * os.fstat(channel.fileno()).st_blocks
    print(f"the channel had {before} bytes of memory, and then {after}. The child maps {len(inherited)} parts of it")
    return after < BURST // 4 or bool(inherited)


run(main)
