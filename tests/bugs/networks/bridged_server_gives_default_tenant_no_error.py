#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
# Needs: quiet
"""A VM's address belongs to a container behind a bridge inside it. The VM crashes, and its host finds no such socket and no
forwarded packet, so it denies that the connection was the VM's. A client with the default tenant gets no error.

`control`: the client has the VM's tenant.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, in_time, need, run, sh, told


def case():
    one, two = Host(1), Host(2)
    client = Vm("client", one, "10.0.0.1").add("--tenant t" if CONTROL else OWN)
    vm, server = Vm("vm", two), Vm("server", two, "10.0.0.2")
    sh(f"ip -n {two.ns} link set {server.link} netns {vm.ns}")
    vm.sh("ip link add inner0 up type bridge")
    vm.sh("ip link set eth0 master inner0"), vm.sh(f"ip link set {server.link} master inner0 up")
    vm.add("--tenant t --address 10.0.0.2")
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    crashed = vm.crash()
    end = client("outcome('c', 4)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
