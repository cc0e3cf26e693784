#!/usr/bin/python3
# Status: fixed
"""Two users' connections are crossed, and one reads the other's answers with no error.

The host's own network is registered as the VM `host`, as the systemd drop-in does, and a container's port
is published with DNAT, as podman and Docker do. On the host, one user's pool connects to the published port
and another's to the container's own address. The kernel gives some pairs of them one source port, and
conntrack then changes the port of the second. Nothing is bound or tuned, and NEARWIRE_EAGER is not set.

Control: the second user also goes through a published port, so that no entry is found twice.
"""

import json
import os

from rig.own_host import CONTROL, NW, add_vm, hear, on_a_host_of_its_own, run, start, start_agent
from scenarios.pools import client, exercise, server


def main():
    run("ip", "address", "add", "10.88.0.1/16", "dev", "br0")
    run(
        "nft",
        "table ip nat { chain out { type nat hook output priority -100; "
        "ip daddr 10.88.0.1 tcp dport { 16379, 26379 } dnat to 10.88.0.10:6379; }; "
        "chain post { type nat hook postrouting priority 100; }; }",
    )
    start_agent()
    add_vm("db", "10.88.0.10/16", gateway="10.88.0.1")
    run(NW, "vm", "add", "host", "--netns", f"/proc/{os.getpid()}/ns/net")
    assert hear(start("db", server)) == "listening"
    alice = start(None, client, "alice", 61001, "10.88.0.1", 16379)
    ports = set(json.loads(hear(alice)))
    bob = start(None, client, "bob", 61002, *(("10.88.0.1", 26379) if CONTROL else ("10.88.0.10", 6379)))
    print(len(ports & set(json.loads(hear(bob)))), "source ports are used by both pools")
    return exercise([alice, bob])


on_a_host_of_its_own(main)
