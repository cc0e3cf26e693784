#!/usr/bin/python3
# Status: fixed
"""A pool opens some connections and leaves them unused, and the server looks for their requests.
A firewall that the agent cannot see then drops their port. After
well over `probe_seconds` and 8 s, no request of theirs may reach the server.

`control`: the connections have been used before the block.
"""

import os
import time

from rig.commands import run as command
from rig.pair import CONTROL, End, connect, run, warm_onto_rings

RULE = "table bridge wall { chain wall { type filter hook forward priority 0; tcp dport 7001 drop; }; }"
PROBE_SECONDS = 2


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server, port=7000)
    for end in client, server:
        end("allowed, pool = c, []\n0")
    time.sleep(2)
    for _ in range(3):
        connect(client, server, port=7001, rounds=None if CONTROL else 0)
        for end in client, server:
            end("pool.append(c)\nc = allowed\n0")
    server("[outcome(lambda: each.recv(1, socket.MSG_DONTWAIT)) for each in pool]")
    time.sleep(0.5)
    command("nsenter", f"--net=/run/nearwire/labs/{os.environ['NEARWIRE_LAB']}/netns/fabric", "nft", RULE)
    until = time.monotonic() + PROBE_SECONDS + 8 + 3
    while time.monotonic() < until:
        warm_onto_rings(client, server)
    passed = 0
    for index in range(3):
        client(f"pool[{index}].send(b'?')")
        passed += server(f"time.sleep(0.1)\npool[{index}].recv(1, socket.MSG_DONTWAIT)") == 1
    print(f"{passed} of 3 requests passed a rule that is 13 s old")
    return passed != 0


run(main, options=("--set", f"probe_seconds={PROBE_SECONDS}"))
