#!/usr/bin/python3
"""Two containers have their hosts' default tenants. One dials the other by a published port. The server crashes while
its host lives, and the client gets no error.

`control`: the whole host crashes too.
"""

import time

from hosts import CONTROL, OWN, Host, Vm, in_time, need, run, sh, told


def case():
    one, two = Host(1), Host(2)
    client = Vm("client", one, "192.0.2.101").add(OWN)
    server = Vm("server", two, "172.17.0.2").add("--tenant host-other")
    sh(
        f"set -e; ip -n {two.ns} addr add 172.17.0.1/24 dev hub0; ip -n {server.ns} route add default via 172.17.0.1;"
        f"ip netns exec {two.ns} sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward';"
        f"ip netns exec {two.ns} nft 'table ip ports {{ chain in {{ type nat hook prerouting priority -100;"
        " ip daddr 192.0.2.2 tcp dport 7000 dnat to 172.17.0.2; }; }'"
    )
    server("serve()")
    need(client("dial('c', '192.0.2.2')") == "ok", "no connection")
    client("block('c')")
    time.sleep(3)
    if CONTROL:
        two.crash()
    crashed = server.crash()
    end = client("outcome('c', 10)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
