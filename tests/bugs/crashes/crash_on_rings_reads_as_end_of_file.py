#!/usr/bin/python3
# Status: fixed
# Needs: quiet
"""A VM crashes while its host's agent is frozen, and its connections are on rings. Its sockets reset on close, so they
vanish with their program. The VM's next run then answers a partner's keepalive with a reset, which must not read as a
killed program's end of file. A partner with no keepalive must get its error too, and `poll` must show it.

`control`: the agent runs.
"""

import signal
import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told

KEEPALIVE = "[S['probing'].setsockopt(*each, 1) for each in ((1, 9), (6, 4), (6, 5))]"
POLL = """def poll():
    waits = select.poll()
    waits.register(S['polling'], select.POLLIN)
    return S['polling'].recv(1).decode() or 'EOF' if waits.poll()[0][1] & select.POLLERR else 'no POLLERR'
background('polling', poll)"""
KINDS = "probing", "idle", "polling"


def case():
    host = Host(1, peers=())
    client, server = Vm("client", host, "10.0.0.1").add(), Vm("server", host, "10.0.0.2").add()
    next_run = Vm("server", host)
    server("serve()")
    for kind in KINDS:
        need(client(f"dial({kind!r}, '10.0.0.2', 100, on_rings=True)") == "ok", "no answer")
    client(KEEPALIVE), client("block('probing')"), client("block('idle')"), client(POLL)
    time.sleep(0.1)
    CONTROL or host.signal(signal.SIGSTOP)
    crashed = server.crash()
    next_run.gain("10.0.0.2"), next_run.sh(f"ip link set eth0 address {server.mac}")
    ends = [client(f"outcome({kind!r}, 3)") for kind in KINDS]
    host.signal(signal.SIGCONT)
    for kind, end in zip(KINDS, ends):
        print(f"{kind}: expected ECONNRESET within 2 s; came:", told(end, crashed))
    return all(in_time(end, crashed) for end in ends)


run(case)
