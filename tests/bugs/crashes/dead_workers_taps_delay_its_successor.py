#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet, links
"""A host crashes, and the partner's worker is killed or reloaded just before its verdict. That worker had a tap in
each of its 80 VMs. Its successor waited while the kernel closed them one by one, and the error came after over 2 s.

`control`: the worker is left alone.
"""

from scenarios.crowded import errors_are_in_time
from rig.hosts import Host, run, sh

booted = []


def boot(_):
    if booted:
        booted[0].agent.wait()
        sh(f"rm -r {booted[0].state}; ip link set up2 up")
        booted[0].start()
    else:
        booted.append(Host(2))
    return booted[0]


run(lambda: errors_are_in_time((1, 2), boot))
