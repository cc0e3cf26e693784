#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""Containers have the same addresses on every host. A client in its host's default tenant is connected to a neighbour
that is not under Nearwire, and is paused. An unrelated container with the neighbour's address, of another tenant on another
host, ends. The client's connection to its living neighbour is reset. With `md5` the neighbour is not paused, but the
connection has a TCP-MD5 key, so the agent's keepalives are dropped.

`control`: the other container has another address.
"""

from scenarios.ended_twin import case
from rig.hosts import run


run(lambda: case(in_hosts_subnet=True))
