#!/usr/bin/python3
"""Usage: idle_mesh.py PROCESSES_IN_A_VM

Prints the agent's CPU time beside an idle mesh, without keepalive and then with it.
"""

import json
import subprocess
import sys
import time
from pathlib import Path

from harness import PYTHON, Lab

PROGRAM = """
import os, select, socket, sys, time
count, servers, ends = int(sys.argv[1]), sys.argv[2:], {}
own = next((n for n in range(1, count) if os.fork() == 0), 0)
loop, listener = select.epoll(), None
def add(c):
    ends[c.fileno()] = c
    loop.register(c, select.EPOLLIN)
    return c
if servers:
    time.sleep(3)
    for address in servers:
        for n in range(count):
            c = add(socket.create_connection((address.encode(), 7000 + n)))
            c.send(b"x"), c.recv(1), time.sleep(0.1)
    for _ in range(2):
        for c in ends.values(): c.send(b"x"), c.recv(1)
else:
    listener = add(socket.create_server(("", 7000 + own), backlog=999))
loop.register(0, select.EPOLLONESHOT)
while True:
    for number, _ in loop.poll():
        if number == 0:
            for c in ends.values(): c.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        elif ends[number] is listener: add(listener.accept()[0])
        else: ends[number].send(ends[number].recv(1))
"""


def measure(what: str) -> None:
    [host] = json.loads(lab.cli("status", "--json").stdout)["hosts"]
    worker = Path(f"/proc/{host['worker_pid']}")

    def spent() -> int:
        return int((worker / "schedstat").read_text().split()[0])

    time.sleep(2)
    for _ in range(3):
        before = spent()
        time.sleep(10)
        print(what, host["channels"], f"channels: {(spent() - before) / 1e7:.1f} ms a second", flush=True)


with Lab(1, 16) as lab:
    addresses = [lab.addr(f"vm{n}") for n in range(8)]
    programs = []
    for n in range(16):
        command = PYTHON, "-Sc", PROGRAM, sys.argv[1], *addresses * (n >= 8)
        programs.append(lab.start(f"vm{n}", *command, env={"NEARWIRE_EAGER": "1"}, stdin=subprocess.PIPE))
    time.sleep(20 + 3 * int(sys.argv[1]))
    measure("no keepalive,")
    for program in programs:
        program.stdin.close()
    measure("keepalive,")
