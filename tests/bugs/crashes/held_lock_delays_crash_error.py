#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A program in the partner's VM holds a socket's lock, so the agent has to do without sock_diag there. Before Linux 6.9
it has to in every VM of the host. The errors for a VM's crash and for a host's must still come in time.

`control`: no lock is held.
"""

import subprocess
import sys
import time

from held_lock import STUCK
from rig.hosts import CONTROL, Host, Vm, in_time, inside, need, run, told


def case():
    one, two = Host(1), Host(2)
    client = Vm("client", one, "10.0.0.1").add()
    servers = {number: Vm(f"server{number}", two, f"10.0.0.{number}").add() for number in (2, 3)}
    for number, server in servers.items():
        server("serve()")
        need(client(f"dial({number}, '10.0.0.{number}')") == "ok", "no connection")
        client(f"block({number})")
    if not CONTROL:
        stuck = subprocess.Popen([*inside(client.ns), sys.executable, "-c", STUCK], stdout=subprocess.PIPE)
        need(stuck.stdout.readline() == b"stuck\n", "no lock is held")
    time.sleep(1)
    crashed = servers[2].crash()
    ends = [(client("outcome(2, 5)"), crashed)]
    crashed = two.crash(servers[3])
    ends.append((client("outcome(3, 5)"), crashed))
    if not CONTROL:
        stuck.kill()
    print("expected: ECONNRESET within 2 s twice; came:", *(told(*end) + ";" for end in ends))
    return all(in_time(*end) for end in ends)


run(case)
