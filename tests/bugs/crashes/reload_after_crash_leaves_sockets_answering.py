#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A frozen VM with 4,000 connections is reported with `vm remove --crashed`, and the agent is reloaded just after
that has succeeded. The old worker exits while it is still resetting the dead VM's sockets, and the new one does not
take that up. The kernel answers for the rest, so their partners never get an error, even after a second report.

With `pid`, the VM's --pid process is killed in place of the report.
With `kill`, the worker is killed in place of the reload.
`control`: the reload comes 1 s later.
"""

import os
import signal
import sys
import time

from rig.hosts import CONTROL, Host, Vm, need, run

COUNT = 4000
ROOM = f"import resource\nresource.setrlimit(resource.RLIMIT_NOFILE, ({2 * COUNT}, {2 * COUNT}))"
ACCEPT = f"""listener = socket.create_server(('', 7000), backlog={COUNT})
background('accept', lambda: S.update((n, listener.accept()[0]) for n in range({COUNT})))"""
DIAL = f"""poll = select.poll()
for n in range({COUNT}):
    S[n] = socket.create_connection(('10.0.0.2', 7000))
    poll.register(S[n], select.POLLIN)"""
WAITING = f"{COUNT} - len(poll.poll(0))"


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    client(ROOM), server(ROOM), server(ACCEPT), client(DIAL)
    need(server("outcome('accept', 15)") and client(WAITING) == COUNT, "no connections")
    time.sleep(1)
    worker = one.worker()
    server.program.send_signal(signal.SIGSTOP)
    if "pid" in sys.argv:
        server.process.kill(), server.process.wait()
    else:
        one.nw("vm remove server --crashed")
    time.sleep(1 if CONTROL else 0)
    os.kill(worker, signal.SIGKILL) if "kill" in sys.argv else one.nw("agent reload")
    time.sleep(2)
    first = client(WAITING)
    one.nw("vm remove server --crashed")
    time.sleep(4)
    last = client(WAITING)
    print(f"expected: an error on each of {COUNT} connections")
    print(f"came:     {first} have none after 2 s, and {last} have none 4 s after a second report")
    return last == 0


run(case)
