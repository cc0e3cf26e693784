#!/usr/bin/python3
# Status: fixed
"""NAT that the agent cannot see makes it pair ends of two different connections.

A gateway (a namespace that is no VM, standing for a router or load balancer) joins two subnets and has a
service address that it translates by DNAT. The manual says that such a connection does not get rings, and
it should stay on TCP. In one VM, one user's pool connects to the service address and another's to the
backend's own. Where both have one source port, the gateway changes the port of the second. One user then
reads the other's answers, with no error. With `zone`, the NAT is on the host itself, in a conntrack zone
other than the default one.

Control: the second user also goes through a service address, so no client has the addresses of another
connection.
"""

import json
import sys

from rig.own_host import CONTROL, add_vm, hear, on_a_host_of_its_own, run, start, start_agent
from scenarios.pools import client, exercise, server


def main():
    rules = (
        "table ip nat { chain pre { type nat hook prerouting priority -100; "
        "ip daddr { 10.96.0.1, 10.96.0.2 } dnat to 10.2.0.10; }; chain post { type nat hook postrouting priority 100; }; }"
    )
    start_agent()
    run("ip", "link", "add", "br1", "up", "type", "bridge")
    if sys.argv[1:] == ["zone"]:
        inside = []
        run("ip", "address", "add", "10.1.0.1/16", "dev", "br0")
        run("ip", "address", "add", "10.2.0.1/16", "dev", "br1")
        run(
            "nft", "table ip raw { chain pre { type filter hook prerouting priority -300; ct zone set 5; }; }"
        )
    else:
        inside = ["ip", "netns", "exec", "gateway"]
        add_vm("gateway", "10.1.0.1/16", register=False)
        run("ip", "link", "add", "vgateway1", "type", "veth", "peer", "name", "eth1", "netns", "gateway")
        run("ip", "link", "set", "vgateway1", "master", "br1", "up")
        run("ip", "-n", "gateway", "address", "add", "10.2.0.1/16", "dev", "eth1")
        run("ip", "-n", "gateway", "link", "set", "eth1", "up")
    run(*inside, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
    run(*inside, "nft", rules)
    add_vm("app", "10.1.0.10/16", gateway="10.1.0.1")
    add_vm("db", "10.2.0.10/16", bridge="br1", gateway="10.2.0.1")
    assert hear(start("db", server)) == "listening"
    alice = start("app", client, "alice", 61001, "10.96.0.1", 6379)
    ports = set(json.loads(hear(alice)))
    bob = start("app", client, "bob", 61002, "10.96.0.2" if CONTROL else "10.2.0.10", 6379)
    print(len(ports & set(json.loads(hear(bob)))), "source ports are used by both pools")
    result = exercise([alice, bob])
    return 0 if result == 2 else result  # TCP is the right path for the translated connections


on_a_host_of_its_own(main)
