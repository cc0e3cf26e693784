#!/usr/bin/python3
# Status: open
# Fault: If a trial is killed as a busy host's turn on TCP begins, rings return after 12 s, where the manual says 5.
# Harm: operations
# Rank: 50
# Cores: 2
"""A host has 1,500 connections on rings and no idle core. A trial is killed as its first turn on TCP begins, and its
connections must get rings again within 5 s, and 3 more for a busy machine. `control` has 30 connections.
"""

import os
import resource
import subprocess
import sys
import time

from rig.hosts import CONTROL, NW, Host, Vm, now, run

EACH = 10 if CONTROL else 500
MANY = """
def segments(c): return c.getsockopt(6, socket.TCP_INFO, 160)[152:]
def on_rings(cs):
    before = [segments(c) for c in cs]
    for c in cs: c.send(b'x')
    count = sum(segments(c) == then for c, then in zip(cs, before))
    for c in cs: c.recv(1)
    return count
"""


def case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (8000, 8000))
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    host = Host(1, peers=())
    clients = []
    for pair in range(3):
        Vm(f"server{pair}", host, f"10.0.0.{10 + pair}").add()("serve()")
        clients.append(Vm(f"client{pair}", host, f"10.0.0.{20 + pair}").add())
        clients[-1](f"{MANY}cs = [socket.create_connection(('10.0.0.{10 + pair}', 7000)) for _ in range({EACH})]")

    def counts():
        return [client("on_rings(cs)") for client in clients]

    until = now() + 60
    while min(counts()) < EACH:
        assert now() < until, "no rings"
    hogs = [subprocess.Popen(["nice", "-n19", sys.executable, "-c", "while True: pass"]) for _ in range(4)]
    trial = subprocess.Popen([NW, "trial", "--state-dir", host.state, "--turn", "3"], stderr=subprocess.PIPE, text=True)
    while "on TCP" not in trial.stderr.readline():
        assert trial.poll() is None, "the trial has failed"
    time.sleep(0.5)
    trial.kill()
    killed = last_on_tcp = now()
    while (began := now()) < killed + 17:
        if not any(sum(counts()) for _ in range(5)):
            last_on_tcp = began
    for hog in hogs:
        hog.kill()
    print(f"all was on TCP until {last_on_tcp - killed:.1f} s after the kill")
    return last_on_tcp - killed < 8


run(case)
