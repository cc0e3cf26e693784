#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A host crashes and boots again. Seconds later a client dials one of its VMs, which has yet to be started again. The
client's agent is reloaded meanwhile, and resets the `connect`, although that never called the dead VM. TCP's repeated SYN
would reach the next one.

`control`: the agent is not reloaded.
"""

import signal
import time

from rig.hosts import CONTROL, Host, Vm, need, run


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    client.sh(f"ip neigh add 10.0.0.2 lladdr {server.mac} dev eth0")
    time.sleep(1)
    two.crash(server), two.wipe()
    two = Host(2)
    time.sleep(3)
    client("background('c', lambda: bool(socket.create_connection(('10.0.0.2', 7000))))")
    if not CONTROL:
        one.agent.send_signal(signal.SIGHUP)
    time.sleep(2.3)
    server = Vm("server", two, mac=server.mac)
    server("serve()"), server.gain("10.0.0.2"), server.add()
    end = client("outcome('c', 15)")
    need(end is not None, "the connect has not ended")
    print("expected: True; came:", end[0])
    return end[0] is True


run(case)
