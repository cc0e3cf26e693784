#!/usr/bin/python3
# Status: fixed
"""After a fork that met a frozen agent, the child has a part of its parent's channel mapped. mremap could
grow that over the parent's other connections.

The peer is busy, and has the parent's bytes unread. The control leaves the agent running.
"""

import os
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    in_ring,
    lab,
    need_ring,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)


def client(host):
    s = connected(host)
    s.sendall(b"A" * 1000)
    wait_to_be_told()
    if os.fork() == 0:
        print("maps", sum("nearwire-channel" in line for line in open("/proc/self/maps")), "channels")
    wait_to_be_told()


def server():
    s = accepted()
    time.sleep(0.2)
    print("unread", in_ring(s))
    wait_to_be_told()


def case():
    expect(reader := start(0, server), "listening")
    writer = start(1, client, address(0))
    need_ring(expect(reader, "unread"))
    CONTROL or lab("pause", "host0")
    tell(writer)
    return verdict("0 channels", expect(writer, "maps"))


run(case)
