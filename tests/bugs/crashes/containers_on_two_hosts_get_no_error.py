#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A container has its host's own tenant by default, so it never hears of a crash on another host. Here it is
connected to two containers there by their addresses, and to one by a published port. One container crashes, and
then the host does. Meanwhile its connections to a neighbour and to a machine outside Nearwire must be kept, although
containers with their addresses crash too, and the machine's link is down for 0.3 s at that moment.

`control`: all have one tenant, and no port is published.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, in_time, need, run, sh, told

OTHER = OWN if CONTROL else "--tenant host-other"


def case():
    one, two = Host(1), Host(2)
    client = Vm("client", one, "10.0.0.1", "192.0.2.101").add(OWN)
    first, second = (Vm(f"server{n}", two, f"10.0.0.{n}").add(OTHER) for n in (2, 3))
    neighbour, outsider = Vm("neighbour", one, "10.0.0.4").add(OWN), Vm("outsider", one, "10.0.0.5")
    twins = Vm("twins", two).add("--tenant host-third --address 10.0.0.4,10.0.0.5")
    sh(
        f"set -e; ip -n {two.ns} addr add 10.0.0.254/24 dev hub0; ip -n {second.ns} route add default via 10.0.0.254;"
        f"ip netns exec {two.ns} sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward';"
        f"ip netns exec {two.ns} nft 'table ip ports {{ chain in {{ type nat hook prerouting priority -100;"
        " ip daddr 192.0.2.2 tcp dport 7000 dnat to 10.0.0.3; }; }'"
    )
    peers = {"first": "10.0.0.2", "second": "10.0.0.3", "neighbour": "10.0.0.4", "outsider": "10.0.0.5"}
    peers["port"] = "10.0.0.3" if CONTROL else "192.0.2.2"
    for server in first, second, neighbour, outsider:
        server("serve()")
    for key, address in peers.items():
        need(client(f"dial('{key}', '{address}')") == "ok", f"the connection to {key} does not work")
    client("[block(k) for k in ('first', 'second', 'port')]")
    time.sleep(1)

    sh(f"ip -n {one.ns} link set {outsider.link} nomaster")
    twins.crash()
    time.sleep(0.3)
    sh(f"ip -n {one.ns} link set {outsider.link} master hub0")
    crashed = first.crash()
    ends = [(client("outcome('first', 5)"), crashed)]
    two.crash()
    crashed = second.crash()
    ends += [(client(f"outcome('{key}', 5)"), crashed) for key in ("second", "port")]
    kept = client("[talk('neighbour'), talk('outsider')]")
    print("expected: ECONNRESET within 2 s three times, and two connections that work")
    print("came:    ", *(told(*end) + ";" for end in ends), kept)
    return all(in_time(*end) for end in ends) and kept == ["ok", "ok"]


run(case)
