#!/usr/bin/python3
# Status: fixed
"""One tenant's NAT on the host crosses the connections of another tenant that has the same addresses.

Tenant A is routed by the host, which also has a service address for it. A's client uses both that and the
backend's own address, so conntrack changes some source ports. Tenant B has the same two addresses on a
bridge of its own, which no firewall sees. B's client has one ordinary pool of connections, and reads other
connections' answers, or none.

Control: tenant A makes no connections.
"""

from rig.own_host import CONTROL, add_vm, hear, on_a_host_of_its_own, run, start, start_agent
from scenarios.pools import client, exercise, server


def main():
    for index in (1, 2):
        run("ip", "link", "add", f"br{index}", "up", "type", "bridge")
    run("ip", "address", "add", "10.1.0.1/16", "dev", "br0")
    run("ip", "address", "add", "10.2.0.1/16", "dev", "br1")
    run(
        "sh",
        "-c",
        "echo 1 > /proc/sys/net/ipv4/ip_forward; echo 0 > /proc/sys/net/bridge/bridge-nf-call-iptables; true",
    )
    run(
        "nft",
        "table ip nat { chain pre { type nat hook prerouting priority -100; ip daddr 10.96.0.1 dnat to 10.2.0.10; }; "
        "chain post { type nat hook postrouting priority 100; }; }",
    )
    start_agent()
    add_vm("app-a", "10.1.0.10/16", "br0", "10.1.0.1", options=["--tenant", "a"])
    add_vm("db-a", "10.2.0.10/16", "br1", "10.2.0.1", options=["--tenant", "a"])
    add_vm("app-b", "10.1.0.10/8", "br2", options=["--tenant", "b"])
    add_vm("db-b", "10.2.0.10/8", "br2", options=["--tenant", "b"])
    for vm in ("db-a", "db-b"):
        assert hear(start(vm, server)) == "listening"
    for address in [] if CONTROL else ["10.96.0.1", "10.2.0.10"] * 2:
        assert hear(start("app-a", client, "a", 61001, address, 6379)).startswith("[")
    pools = [
        start("app-b", client, user, 61002 + index, "10.2.0.10", 6379)
        for index, user in enumerate(("bob", "carol", "dave", "erin"))
    ]
    assert all(hear(each).startswith("[") for each in pools)
    return exercise(pools)


on_a_host_of_its_own(main)
