#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Cores: 2
"""A VM dies and starts again while its partner's agent is cut off, so that agent learns of both at once. It never hears
of the next run's crash. An address's eight homes hear of it anyway, so there are 16 hosts and six addresses.

`control`: the agent is not cut off.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh


def case():
    hosts = [Host(number, settings=["fleet.directory_hosts=4"]) for number in range(1, 17)]
    near, far = hosts[2:4]
    client = Vm("client", near, "10.0.0.1").add()
    servers = [Vm(f"server{n}", far, f"10.0.1.{n}").add(pid=False) for n in range(1, 7)]
    client.sh("ip route add 10.0.1.0/24 dev eth0")

    def dial_all(name):
        for vm in servers:
            need(client(f"dial('{name}{vm.name}', '{vm.addresses[0]}')") == "ok", "no connection")
        time.sleep(2)

    for vm in servers:
        vm.sh("ip route add 10.0.0.0/24 dev eth0"), vm("serve()")
    dial_all("first")
    CONTROL or sh(f"ip -n {near.ns} route add blackhole 192.0.2.{far.number}")
    CONTROL or sh(f"ip -n {far.ns} route add blackhole 192.0.2.0/25")
    for vm in servers:
        far.nw(f"vm remove {vm.name} --crashed"), vm.add(pid=False)
    CONTROL or sh(f"ip -n {near.ns} route del 192.0.2.{far.number}; ip -n {far.ns} route del 192.0.2.0/25")
    time.sleep(3)
    dial_all("second")
    for vm in servers:
        client(f"block('second{vm.name}')")
        vm.crash(), vm.forget_sockets(), far.nw(f"vm remove {vm.name} --crashed")
    ends = [client(f"outcome('second{vm.name}', 5)") for vm in servers]
    print("expected: six errors; came:", [end and end[0] for end in ends])
    return all(end and end[0] == "ECONNRESET" for end in ends)


run(case)
