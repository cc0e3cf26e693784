#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""A server migrates and is not announced, while its client is paused. The client resumes just after losing an ARP
request, and its agent stands still until then. The connection is healthy, and must be kept.

`control`: the server is announced.
"""

import time

from rig.hosts import run, sh
from scenarios.resumed_partner import LOSE_ARP_REQUEST, keeps_connections


def agent_is_held_up(client, go_missing):
    go_missing(), time.sleep(2)
    agent = f"{client.host.agent.pid} {client.host.worker()}"
    sh(f"kill -STOP {agent}"), time.sleep(1.2)
    client.sh("ip neighbour flush all nud all"), client(LOSE_ARP_REQUEST)
    client.plug(True)
    sh(f"kill -CONT {agent}", False)  # the supervisor may replace its worker at once


run(lambda: keeps_connections(agent_is_held_up))
