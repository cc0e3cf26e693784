#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: quiet
"""A primary VM is paused for a second. A standby on another host takes its floating address and gives it
back, with a `vm add` each time. The primary runs on, is registered with the address, and repeats its own
`vm add`. When it crashes later, connections to the floating address never get an error.

`control`: the standby never takes the address.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, sh, told


def case():
    one, two, three = Host(1), Host(2), Host(3)
    client = Vm("client", one, "10.0.0.1").add()
    primary, standby = (
        Vm("primary", two, "10.0.0.2", "10.0.0.100").add(),
        Vm("standby", three, "10.0.0.3").add(),
    )
    primary("serve()")
    time.sleep(1)
    sh(f"ip -n {two.ns} link set {primary.link} nomaster")  # the primary is paused
    if not CONTROL:
        standby.gain("10.0.0.100"), standby.add()
    time.sleep(1)
    if not CONTROL:
        standby.sh("ip addr del 10.0.0.100/24 dev eth0"), standby.add()
    sh(f"ip -n {two.ns} link set {primary.link} master hub0")  # and runs again
    primary.add()
    time.sleep(1)
    need(
        "10.0.0.100" in two.nw("vm list") and "10.0.0.100" not in three.nw("vm list"),
        "the address is not the primary's alone",
    )
    need(client("[dial('own', '10.0.0.2'), dial('floating', '10.0.0.100')]") == ["ok", "ok"], "no connection")
    client("[block('own'), block('floating')]")
    time.sleep(1)
    crashed = primary.crash()
    ends = {name: client(f"outcome('{name}', 15)") for name in ("own", "floating")}
    for name, end in ends.items():
        print(f"{name} address: expected ECONNRESET within 2 s of the crash; came:", told(end, crashed))
    return all(in_time(end, crashed) for end in ends.values())


run(case)
