#!/usr/bin/python3
# Status: fixed
# Needs: quiet
# Runs: 12
"""A writer's VM crashes with bytes unread in its ring. The reader must get those before its error, as it would from TCP's queue."""

import json
import time

from rig.lab import lab
from rig.pair import End, connect, need_ring_bytes, run
from rig.verdict import Missed


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    written = time.time()
    writer("c.send(bytes(100))"), need_ring_bytes(reader)
    if json.loads(lab("crash", "vm1", "--json"))["at_ns"] / 1e9 - written > 0.4:
        raise Missed("the agent recalls bytes that have stood unread for a second")
    time.sleep(0.3)
    came = [reader("c.recv(200)"), reader("c.recv(200)")]
    print("expected: 100 bytes and ECONNRESET\ncame:    ", came)
    return came != [100, "ECONNRESET"]


run(main)
