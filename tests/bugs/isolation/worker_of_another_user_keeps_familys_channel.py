#!/usr/bin/python3
# Status: fixed
"""One of two workers with a common channel becomes another user while the agent is frozen. Its sibling's later bytes must
not appear in the memory that it still has mapped.
"""

import os
import signal

from rig.lab import status
from rig.pair import End, connect, run
from rig.verdict import need


def channels_of(end):
    with open(f"/proc/{end.p.pid}/maps") as maps:
        return {line.split()[5]: line.split()[0] for line in maps if "nearwire-channel" in line}


def has_in_channel(end, text):
    with open(f"/proc/{end.p.pid}/mem", "rb", 0) as memory:
        places = [[int(each, 16) for each in place.split("-")] for place in channels_of(end).values()]
        return any(text in os.pread(memory.fileno(), min(last - first, 1 << 18), first) for first, last in places)


def main():
    server, sibling, worker = End("vm1"), End("vm0"), End("vm0")
    connect(worker, server)
    server("idle = c\n0")
    connect(sibling, server)
    need(channels_of(sibling).keys() & channels_of(worker).keys(), "the workers are no family")
    agent = [status()["pid"], status()["worker_pid"]]
    for process in agent:
        os.kill(process, signal.SIGSTOP)
    worker("os.setgid(65534), os.setuid(65534)\n0")
    secret = os.urandom(16).hex().encode()
    sibling(f"c.send({secret})")
    is_open = has_in_channel(worker, secret)
    for process in reversed(agent):
        os.kill(process, signal.SIGCONT)
    print("the sibling's bytes are", "in" if is_open else "not in", "the other user's memory")
    return is_open or server("c.recv(99).decode()") != secret.decode()


run(main)
