#!/usr/bin/python3
"""`vm arrive` and `fleet retire` on hosts that are no homes of the address, among agents that follow.

ask_the_fleet.py [cut]    With `cut`, one bystander is off the network throughout.
"""

import sys
import time

from rig.hosts import Host, Vm, now, run, sh

HOSTS = range(1, 15)


def case():
    hosts = [Host(number, HOSTS, ["fleet.directory_hosts=4"]) for number in HOSTS]
    first, problems, red = hosts[0], [], None
    Vm("server", first, "10.0.0.1").add("--tenant red")
    time.sleep(5)
    if "cut" in sys.argv:
        sh(f"ip link set up{hosts.pop().number} down")
        time.sleep(3)
    for host in hosts[1:]:
        began = now()
        said = host.nw("fleet retire 192.0.2.1", check=False)
        print(f"retire on {host.number}, {now() - began:.2f} s: {said}")
        problems += [f"host {host.number} retired a host with VMs"] * ("still answers" not in said)
    for host in hosts[1:]:
        # The source still has the VM, as if its `vm depart` had been left out.
        mover = Vm(f"mover{host.number}", first, f"10.0.0.{100 + host.number}").add("--tenant red")
        time.sleep(0.3)
        copy, began = mover.copy_on(host), now()
        copy.has_tenant = True
        copy.arrive()
        took, tenant = now() - began, host.nw("vm list").split()[10][:24]
        print(f"arrival on {host.number}, {took:.2f} s: {tenant}")
        red = red or tenant
        problems += [f"host {host.number} took another tenant"] * (tenant != red)
    print(problems)
    return not problems


run(case)
