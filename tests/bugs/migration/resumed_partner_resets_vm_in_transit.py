#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""A server migrates and is not announced, while its client is paused. The client resumes, and its kernel takes a while
to reach the server: its link has a carrier before it runs, or its last ARP request was lost in a pause that ended
early. Each connection is healthy, and must be kept.

`control`: the servers are announced.
"""

import time

from rig.hosts import run, sh
from scenarios.resumed_partner import LOSE_ARP_REQUEST, keeps_connections


def link_runs_late(client, go_missing):
    port = f"ip -n {client.host.ns} link set {client.link}"
    sh(f"{port} mode dormant"), client.sh("ip link set eth0 mode dormant")
    go_missing(), time.sleep(2)
    client.plug(True), time.sleep(2)
    sh(f"{port} state up"), client.sh("ip link set eth0 state up")


def pause_ends_early(client, go_missing):
    client.sh("ip neighbour flush all nud all"), client(LOSE_ARP_REQUEST), time.sleep(0.57)
    go_missing(), time.sleep(0.47)
    client.plug(True)


run(lambda: keeps_connections(link_runs_late, pause_ends_early))
