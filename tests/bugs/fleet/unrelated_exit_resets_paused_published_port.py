#!/usr/bin/python3
"""Default tenants. A client is connected to a container on another host by a published port, and that container is
paused for 3 s. An unrelated container on that host ends meanwhile, and the connection is reset.

`control`: no container ends.
"""

import time

from hosts import CONTROL, OWN, Host, Vm, need, run, sh


def case():
    one, two = Host(1), Host(2)
    client = Vm("client", one, "192.0.2.101").add(OWN)
    server = Vm("server", two, "172.17.0.2").add("--tenant host-other")
    job = Vm("job", two, "172.17.0.3").add("--tenant host-other")
    sh(
        f"set -e; ip -n {two.ns} addr add 172.17.0.1/24 dev hub0; ip -n {server.ns} route add default via 172.17.0.1;"
        f"ip netns exec {two.ns} sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward';"
        f"ip netns exec {two.ns} nft 'table ip ports {{ chain in {{ type nat hook prerouting priority -100;"
        " ip daddr 192.0.2.2 tcp dport 7000 dnat to 172.17.0.2; }; }'"
    )
    server("serve()")
    need(client("dial('c', '192.0.2.2')") == "ok", "no connection")
    time.sleep(3)
    server.plug(False)
    if not CONTROL:
        job.crash()
    time.sleep(3)
    server.plug(True), time.sleep(1.5)
    got = client("talk('c')")
    print("expected: ok; came:", got)
    return got == "ok"


run(case)
