#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""Nearwire is taken off a host that has no VM and is in nobody's `fleet.peers`. The machine stays up and answers pings,
so it is never forgotten, and `doctor` fails on every other host, also after their restarts. It must go on failing for
a host whose agent has stopped under a running VM.

`control`: the retired host never joins.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run


def fleet_lines(hosts):
    lines = [line for host in hosts for line in host.nw("doctor", False).splitlines() if " fleet  " in line]
    need(len(lines) == len(hosts), "doctor gave no line on the fleet")
    print("\n".join(lines))
    return [line.startswith("ok") for line in lines]


def case():
    *hosts, third = (Host(number) for number in (1, 2, 3))
    Vm("vm", third, "10.0.0.3").add()
    if not CONTROL:
        retired = Host(4)
        time.sleep(2)
        retired.nw("agent leave"), retired.stop()
    for host in hosts:
        host.stop(), host.start(), time.sleep(1)
    time.sleep(6)
    passes = fleet_lines([*hosts, third])
    third.stop()
    time.sleep(6)
    return all(passes) and not any(fleet_lines(hosts))


run(case)
