#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: quiet
"""A VM dies in a migration, just after a third host's agent has been cut off. That host's VMs are still heard, which
is taken for a queue that may hide the VM. Its partner's error waits until the host answers again.

`control`: the third host is not cut off.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, sh, told

CUT = "table ip cut { chain in { type filter hook input priority 0; policy drop; }; chain out { type filter hook output priority 0; policy drop; }; }"


def case():
    one, two, three = Host(1), Host(2), Host(3)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    bystander = Vm("bystander", three, "10.0.0.3").add()
    server("serve()"), bystander("serve()")
    need(client("[dial('c', '10.0.0.2'), dial('b', '10.0.0.3')]") == ["ok"] * 2, "no connection")
    client("block('c')")
    time.sleep(2)
    if not CONTROL:
        sh(f"ip netns exec {three.ns} nft '{CUT}'")
    time.sleep(0.5)
    two.nw("vm depart server")
    crashed = server.crash()
    time.sleep(3)
    sh(f"ip netns exec {three.ns} nft flush ruleset")
    end = client("outcome('c', 10)")
    need(end is not None, "no error came at all")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
