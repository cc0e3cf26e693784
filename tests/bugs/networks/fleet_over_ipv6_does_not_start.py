#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
# Needs: quiet
"""An agent whose `fleet.listen` is an IPv6 address fails as it starts.

`control`: the addresses are IPv4.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, sh, told


def case():
    form, bits = ("10.9.0.{}", "24") if CONTROL else ("fd00::{}", "64 nodad")
    ends = [(form if CONTROL else f"[{form}]").format(number) + ":7946" for number in (1, 2)]
    common = ["fleet.key_file=/run/fleet.key", "fleet.peers=" + ",".join(ends)]
    one, two = [Host(n + 1, (), [f"fleet.listen={end}", *common], start=False) for n, end in enumerate(ends)]
    for host in one, two:
        try:
            host.start()
        except RuntimeError:
            need(host.agent.wait(5) != 0, "the agent is slow")
            print("expected: the agent starts; came:", sh("tail -n 2 /run/agents.log"))
            return False
        sh(f"ip -n {host.ns} addr add {form.format(host.number)}/{bits} dev hub0")
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("serve()")
    time.sleep(4)
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    crashed = two.crash(server)
    end = client("outcome('c', 6)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
