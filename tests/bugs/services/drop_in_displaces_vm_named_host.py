#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
"""A container with the default tenant is called `host`. A service's start registers the machine under that name, which
removes the container.

`control` gives the container another name.
"""

from rig.hosts import CONTROL, OWN, Host, Vm, run


def case():
    host = Host(1, peers=())
    Vm("other" if CONTROL else "host", host, "10.0.0.2").add(OWN)
    machine = {"name": "host", "netns": "/proc/1/ns/net", "addresses": ["10.5.0.1"], "tenant": OWN.split()[1]}
    for _ in range(2):
        host.call("add", keeps_tenant=True, automatic=True, **machine)  # as the drop-in does
    came = sorted(vm["addresses"] for vm in host.vms().values())
    print("expected: both\ncame:    ", came)
    return came == [["10.0.0.2"], ["10.5.0.1"]]


run(case)
