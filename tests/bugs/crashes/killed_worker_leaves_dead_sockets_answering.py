#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""Two frozen VMs with 3,000 connections each crash in turn: one by a report, and one by the end of its process. Each time
the worker is killed as soon as it has stored the death, while it resets the dead VM's sockets. Before the next worker
starts, a new program connects from the dead VM's namespace. The old connections must all end, and the new one must not.

`control`: the worker is not killed.
"""

import os
import signal
import subprocess
import sys

from rig.commands import until
from rig.hosts import CONTROL, NW, Host, Vm, inside, need, now, run

COUNT = 3000
ROOM = f"import resource\nresource.setrlimit(resource.RLIMIT_NOFILE, ({2 * COUNT}, {2 * COUNT}))"
ACCEPT = f"""listener = socket.create_server(('', 7000), backlog={COUNT})
background('accept', lambda: S.update((n, listener.accept()[0]) for n in range({COUNT})))"""
DIAL = f"""poll = select.poll()
for n in range({COUNT}):
    S[n] = socket.create_connection(('%s', 7000))
    poll.register(S[n], select.POLLIN)"""
WAITING = f"{COUNT} - len(poll.poll(0))"
OUTSIDER = """import socket
listener = socket.create_server(('', 7000)); print(flush=True)
while True: c = listener.accept()[0]; c.send(c.recv(1))"""
NEXT_RUN = """import socket
c = socket.create_connection(('10.0.0.9', 7000)); print(flush=True); input(); c.send(b'x'); assert c.recv(1) == b'x'"""


def start(vm, code):
    program = subprocess.Popen([*inside(vm.ns), sys.executable, "-c", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    need(program.stdout.readline(), "a program did not start")
    return program


def crash(one, client, server, is_reported):
    server(ROOM), server(ACCEPT), client(DIAL % server.addresses[0])
    need(server("outcome('accept', 60)") and client(WAITING) == COUNT, "no connections")
    server.program.send_signal(signal.SIGSTOP)
    worker, log = one.worker(), f"{one.state}/live/fleet.log"
    need(until(lambda: os.path.exists(log), 30), "no log")
    one.agent.send_signal(signal.SIGSTOP)
    size, limit = os.path.getsize(log), now() + 30
    report = is_reported and subprocess.Popen([NW, "vm", "remove", server.name, "--crashed", "--state-dir", one.state])
    is_reported or server.process.kill()
    while os.path.getsize(log) == size:
        need(now() < limit, "the death was not stored")
    CONTROL or os.kill(worker, signal.SIGKILL)
    CONTROL and until(lambda: client(WAITING) == 0, 20)
    next_run = start(server, NEXT_RUN)
    one.agent.send_signal(signal.SIGCONT)
    report and report.wait()
    until(lambda: client(WAITING) == 0, 6)
    one.nw("vm list")
    next_run.communicate(b"\n", 30)
    print(f"{server.name}: {client(WAITING)} connections have no error, and the new program's status is {next_run.returncode}")
    return client(WAITING) == 0 and next_run.returncode == 0


def case():
    one = Host(1, peers=())
    client = Vm("client", one, "10.0.0.1").add()
    reported, ended = Vm("reported", one, "10.0.0.2").add(), Vm("ended", one, "10.0.0.3").add()
    start(Vm("outsider", one, "10.0.0.9"), OUTSIDER)
    client(ROOM)
    return all([crash(one, client, reported, True), crash(one, client, ended, False)])


run(case)
