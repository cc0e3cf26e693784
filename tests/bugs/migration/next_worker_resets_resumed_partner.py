#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""A server migrates and is not announced, while its client is paused. The client resumes just after losing an ARP
request, and its agent's worker is replaced at that moment. The connection is healthy, and must be kept.

`control`: the server is announced.
"""

import time

from rig.hosts import run, sh
from scenarios.resumed_partner import LOSE_ARP_REQUEST, keeps_connections


def worker_is_replaced(client, go_missing):
    go_missing(), time.sleep(3)
    supervisor, worker = client.host.agent.pid, client.host.worker()
    sh(f"kill -STOP {supervisor}; kill -KILL {worker}")
    client.sh("ip neighbour flush all nud all"), client(LOSE_ARP_REQUEST)
    client.plug(True)
    sh(f"kill -CONT {supervisor}")


run(lambda: keeps_connections(worker_is_replaced))
