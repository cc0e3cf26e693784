#!/usr/bin/python3
# Status: fixed
"""A worker that exits rings two bells for each idle connection before it sends any FIN. It then waits for
its core behind the peers that it has woken, and they go on sending it requests.

Control: the worker closes its sockets before it exits.
"""

import subprocess
import tempfile

from harness import wait_until
from rig.pair import End, connect, run
from rig.verdict import CONTROL, NotSetUp

CONNECTIONS = 16
WATCH = """import select
watcher = select.epoll()
for each in held: watcher.register(each, select.EPOLLIN)
watcher.poll(0)"""


def read(path):
    with open(path, encoding="ascii") as file:
        return file.read()


def main():
    client, worker = End("vm0"), End("vm1")
    for end in client, worker:
        end("held = []\n0")
    for _ in range(CONNECTIONS):
        connect(client, worker)
        for end in client, worker:
            end("held.append(c)")
    client(WATCH)
    client.tell("watcher.poll()\n[each.recv(1) == b'' for each in held]")
    wait_until(lambda: read(f"/proc/{client.p.pid}/syscall").split()[0] in ("232", "281", "441"), "the client's sleep")

    with tempfile.NamedTemporaryFile() as trace:
        # A bell is rung by shutdown, which this program never calls itself.
        tracer = subprocess.Popen(["strace", "-o", trace.name, "-e", "trace=shutdown,exit_group", "-p", str(worker.p.pid)],
                                  stderr=subprocess.PIPE)
        if b"attached" not in tracer.stderr.readline():
            raise NotSetUp("strace did not attach")
        worker.tell("[each.close() for each in held]\nos._exit(0)" if CONTROL else "os._exit(0)")
        tracer.communicate(timeout=60)
        calls = read(trace.name)
    if "exit_group" not in calls:
        raise NotSetUp("the exit was not traced")
    ends = client.hear()
    print(f"{calls.count('shutdown(')} bells, and ends of file: {ends}")
    return calls.count("shutdown(") >= CONNECTIONS or ends != [True] * CONNECTIONS


run(main)
