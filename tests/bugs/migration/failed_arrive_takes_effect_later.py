#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""The target's agent is frozen, so `vm arrive` fails. The target's process is ended, and the migration is called off. When
that agent thaws, it announces the VM and its death. The VM is still paused at its source, and its connection is reset.

`control`: no `vm arrive` is tried.
"""

import signal

from rig.hosts import CONTROL, Host, Vm, need, run


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    copy = server.copy_on(two)
    two.signal(signal.SIGSTOP)
    one.nw("vm depart server"), server.plug(False)
    if not CONTROL:
        words = f"vm arrive server --netns {copy.path} --incarnation {copy.incarnation} --pid {copy.process.pid}"
        need("no agent answers" in two.nw(words, False), "the frozen agent has answered")
    copy.crash()
    one.nw("vm arrive server")
    two.signal(signal.SIGCONT)
    end = client("outcome('c', 3)")
    print("expected: the read still waits; came:", end)
    return end is None


run(case)
