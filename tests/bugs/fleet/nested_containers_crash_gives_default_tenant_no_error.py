#!/usr/bin/python3
"""A VM passes a port on to a container inside it, and crashes. Its host finds no such socket, and denies that the connection
was the VM's. A client with the default tenant gets no error.

`control`: the client has the VM's tenant.
"""

import time

from hosts import CONTROL, OWN, Host, Vm, in_time, need, run, sh, told


def case():
    one, two = Host(1), Host(2)
    client = Vm("client", one, "10.0.0.1").add("--tenant t" if CONTROL else OWN)
    vm, server = Vm("vm", two, "10.0.0.2").add("--tenant t"), Vm("server", two, "172.18.0.2")
    sh(f"ip -n {two.ns} link set {server.link} netns {vm.ns}")
    vm.sh(f"ip link set {server.link} up"), vm.sh(f"ip addr add 172.18.0.1/24 dev {server.link}")
    vm.sh("sysctl -w net.ipv4.ip_forward=1"), server.sh("ip route add default via 172.18.0.1")
    vm.sh("nft 'table ip n { chain in { type nat hook prerouting priority -100; iif eth0 dnat to 172.18.0.2; }; }'")
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    crashed = vm.crash()
    end = client("outcome('c', 8)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
