#!/usr/bin/python3
# Status: open
# Fault: A VM is killed within 10 s of a job's success there, and is then fenced. If its server was in its first large write, the reader waits for minutes.
# Harm: delay
# Rank: 50
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A server under Nearwire, or its forked worker, is blocked in its first write, and so has no session. A job in its VM
exits with 0. All of the VM's processes are then killed, and it is fenced a second later. `control` has no job.
"""

import copy
import subprocess
import sys
import time

from rig.hosts import CONTROL, GUEST, NW, Host, Vm, inside, now, run, sh, told
from scenarios.ports import READER

WRITES = {
    "thread": "background('w', lambda: c.sendall(bytes(20000000)))",
    "worker": "import os\nif not os.fork(): c.sendall(bytes(20000000))\nc.close()",
}


def run_job(vm):
    job = copy.copy(vm)
    command = [*inside(vm.ns), NW, "run", "--", sys.executable, "-c", GUEST]
    job.program = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    job("dial('job', '10.0.0.1', 300)")
    job.program.stdin.close(), job.program.wait()


def hears_of_crash(host, client, name, address):
    server = Vm(name, host, address).add()
    server("S.update(l=socket.create_server(('', 7000)))")
    client(f"S[{name!r}] = socket.create_connection(('{address}', 7000))\n")
    server(f"c = S['l'].accept()[0]\n{WRITES[name]}\n")
    CONTROL or run_job(server)
    time.sleep(0.3)
    sh(f"ip netns pids {server.ns} | xargs kill -9"), server.process.kill(), server.process.wait()
    time.sleep(1)
    sh(f"ip -n {host.ns} link set {server.link} nomaster")
    fenced = now()
    client(f"background({name!r}, lambda: read({name!r}, 0))")
    end = client(f"outcome({name!r}, 15)")
    print(f"{name}: {told(end, fenced)}")
    return bool(end)


def case():
    host = Host(1, peers=())
    client = Vm("client", host, "10.0.0.1").add()
    client(READER + "serve()\n")
    return all([hears_of_crash(host, client, name, f"10.0.0.{2 + n}") for n, name in enumerate(WRITES)])


run(case)
