#!/usr/bin/python3
# Status: fixed
# Needs: quiet
"""Two VMs' --pid processes end while their agent is stopped, or with the argument `killed` or `frozen` is that. The
programs of both live on, so their kernels answer. Nobody reports the first crash, and a next run has begun in that
namespace, whose connection must be kept. The second VM's program began during the agent's absence, so only the
report that comes one agent later can tell it from a next run. No partner of a dead run gets an error.

`control`: the agent stays, and sees both ends.
"""

import signal
import subprocess
import sys
import time

from rig.hosts import CONTROL, Host, Vm, in_time, inside, need, now, run, sh, told

LISTEN = """
import socket
listener = socket.create_server(("", 7001))
print(flush=True)
peer = listener.accept()[0]
while data := peer.recv(1):
    peer.send(data)
"""


def start_program(vm, client, key):
    program = subprocess.Popen([*inside(vm.ns), sys.executable, "-c", LISTEN], stdout=subprocess.PIPE)
    program.stdout.readline()
    need(client(f"dial('{key}', '{vm.address}', 5, 7001)") == "ok", "the connection does not work")


def case(how=sys.argv[-1]):
    one = Host(1, peers=())
    client, first, second = (Vm(name, one, f"10.0.0.{n + 1}").add() for n, name in enumerate("abc"))
    first.address, second.address = "10.0.0.2", "10.0.0.3"
    first("serve()")
    need(client("dial('old', '10.0.0.2', 50, on_rings=True)") == "ok", "the connection does not work")
    client("block('old')")
    first.program.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    agent = f"{one.agent.pid} {one.worker()}"
    if how in ("killed", "frozen"):
        sh(f"kill -STOP {agent}")
    elif not CONTROL:
        one.stop()
    if how == "killed":
        one.agent.kill(), one.agent.wait()
    time.sleep(0.1)
    start_program(second, client, "young")
    client("block('young')")
    for vm in first, second:
        vm.process.kill(), vm.process.wait()
    time.sleep(1)
    start_program(first, client, "next")
    if not CONTROL:
        sh(f"kill -CONT {agent}") if how == "frozen" else one.start()
    back = now()
    old = client("outcome('old', 5)")
    one.stop(), one.start()
    one.nw("vm remove c --crashed")
    reported = now()
    young = client("outcome('young', 5)")
    next_run = client("talk('next')")
    print("expected: ECONNRESET within 2 s, twice, and the next run's connection works")
    print(f"came:     {told(old, back)}; {told(young, reported)}; {next_run}")
    return in_time(old, back) and in_time(young, reported) and next_run == "ok"


run(case)
