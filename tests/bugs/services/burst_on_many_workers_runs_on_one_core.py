#!/usr/bin/python3
# Status: fixed
"""Workers that all get a heavy request stay on the one core that is their home.

Each finds its request late, since it has waited behind the others. Here a stop makes one worker's request
late. It must have all of its cores as it begins that turn.

Control: the worker has no home.
"""

import os
import signal
import time

from rig.commands import until
from rig.roles import CONTROL, Missed, NotSetUp, accepted, address, connected, hear, play_role_if_asked
from rig.roles import run, start, tell
from scenarios.idle_cores import show_cores_as_idle


def field(process, name):
    """From /proc, so that no call can have changed it."""
    with open(f"/proc/{process}/status") as status:
        return status.read().partition(f"\n{name}:")[2].split()[0]


def worker():
    peer = accepted()
    print(os.getpid())
    while (request := peer.recv(1)) != b"H":
        peer.send(request)
    print(field("self", "Cpus_allowed_list"))


def client(host):
    peer = connected(host)
    while input() != "heavy":
        for _ in range(20):
            peer.send(b"l"), peer.recv(1), time.sleep(0.002)
        print("answered")
    peer.send(b"H")
    print("sent")
    input()


def main():
    if len(os.sched_getaffinity(0)) < 2:
        raise NotSetUp("it needs two cores")
    server = start(0, worker, env=os.environ | ({"NEARWIRE_HOMES": "0"} if CONTROL else {}))
    assert hear(server) == "listening"
    asker = start(1, client, address(0))
    pid = int(hear(server))

    def rests_at_home():
        tell(asker, "light")
        assert hear(asker) == "answered"
        until(lambda: field(pid, "State") == "S", 60)
        return CONTROL or field(pid, "Cpus_allowed_list").isdigit()

    if not until(rests_at_home, 60):
        raise Missed("the worker got no home")
    os.kill(pid, signal.SIGSTOP)
    until(lambda: field(pid, "State") == "T", 60)
    tell(asker, "heavy")
    assert hear(asker) == "sent"
    time.sleep(0.05)
    os.kill(pid, signal.SIGCONT)
    cores = hear(server)
    print("the worker began its late turn on cores", cores)
    return int(cores != field("self", "Cpus_allowed_list"))


play_role_if_asked()
with show_cores_as_idle():
    run(main)
