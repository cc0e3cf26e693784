#!/usr/bin/python3
# Status: fixed
"""A VM crashes between two workers of its host's agent, and its connections are on rings. The new worker seals the
dead processes' channel as it would a killed program's. The VM's next run then answers the agent's
probe with a reset, which must not read as an end of file.

One VM has a `--pid`. The other's crash is reported only when the new worker has recovered.

`control`: the worker is left alone.
"""

import os
import signal
import time

from rig.hosts import CONTROL, Host, Vm, need, run


def gives_resets(host, number, has_pid):
    address = f"10.0.0.{2 * number}"
    client = Vm(f"client{number}", host, f"10.0.0.{2 * number - 1}").add()
    server, next_run = Vm(f"server{number}", host, address).add(pid=has_pid), Vm(f"server{number}", host)
    server("serve()")
    for kind in "waiting", "late":
        need(client(f"dial({kind!r}, {address!r}, 100, on_rings=True)") == "ok", "no answer")
    client("block('waiting')")
    time.sleep(0.1)
    if not CONTROL:
        host.agent.send_signal(signal.SIGSTOP)
        os.kill(host.worker(), signal.SIGKILL)
    server.crash()
    next_run.gain(address), next_run.sh(f"ip link set eth0 address {server.mac}")
    host.agent.send_signal(signal.SIGCONT)
    host.nw("vm list")
    has_pid or host.nw(f"vm remove --crashed {server.name}")
    time.sleep(3)
    client("block('late')")
    ends = [client(f"outcome({kind!r}, 15)") for kind in ("waiting", "late")]
    print("expected: ECONNRESET twice; came:", ends)
    return all("ECONNRESET" in str(end) for end in ends)


def case():
    host = Host(1, peers=())
    return all([gives_resets(host, 1, has_pid=True), gives_resets(host, 2, has_pid=False)])


run(case)
