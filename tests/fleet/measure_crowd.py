"""Prints what a large fleet costs one real agent: measure_crowd.py HOSTS VMS_PER_HOST CHANGES_A_SECOND.

Two rows are with 50,000 connections on the host, and then with each VM opening five a second too.
Run it as root, with tests/support in PYTHONPATH.
"""

import random
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from crowd import Crowd, address_of
from harness import PYTHON, Lab, raise_descriptor_limit
from measure_agents import nanoseconds_used
from partners import PARTNER, PORT, Partner

# Holds so many connections. After a line, it opens five more a second.
CONNECT = """
import socket, sys, time
listener = socket.create_server(("127.0.0.1", 0))
connect = lambda: (socket.create_connection(listener.getsockname()), listener.accept())
held = [connect() for _ in range(int(sys.argv[1]))]
print("connected", flush=True), input()
while connect(): time.sleep(0.2)
"""


def cost(what, crowd, action):
    worker, began = crowd.status()["worker_pid"], time.monotonic()
    used = nanoseconds_used(worker)
    action()
    seconds = time.monotonic() - began
    memory = int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{worker}/status").read_text())[1]) / 1024
    cores = (nanoseconds_used(worker) - used) / seconds / 1e9
    print(f"{what}: {seconds:.2f} s, {cores:.3f} cores, {memory:.0f} MiB")


def main(hosts, vms, rate):
    def churn():
        began = time.monotonic()
        for count, vm in enumerate(random.sample(range(vms, (hosts - 1) * vms), 10 * rate)):
            crowd.tell(f"replace {vm}")
            time.sleep(max(0, began + count / rate - time.monotonic()))
        crowd.await_agent()

    def crash(what, vm, before=lambda: None):
        partner = Partner(lab, "vm0", address_of(vm))
        before()
        crashed = time.time()
        crowd.crash(vm)
        print(f"{what}: the error came after {partner.report()['at'] - crashed:.2f} s")

    def depart_all():
        list(pool.map(lambda vm: crowd.ask("vm", "depart", f"vm{vm}"), range(vms)))

    raise_descriptor_limit()
    with Lab(1, vms) as lab, Crowd(lab, hosts - 1, vms) as crowd, ThreadPoolExecutor(vms) as pool:
        server = crowd.start(PYTHON, PARTNER, "serve", PORT)
        try:
            cost("Joining", crowd, crowd.await_agent)
            time.sleep(5)
            assert crowd.status()["fleet"]["reachable_hosts"] == hosts
            cost("Idle", crowd, lambda: time.sleep(5))
            cost("Churn", crowd, churn)
            busy = pool.submit(churn)
            crash("A crash in that churn", 0, lambda: time.sleep(1))
            busy.result()
            crash("A crash after a reload", 1, lambda: crowd.ask("agent", "reload"))
            time.sleep(5)
            command = PYTHON, "-c", CONNECT, 50000 // vms
            holders = [lab.start(vm, *command, plain=True, stdin=subprocess.PIPE) for vm in lab.host_of]
            for holder in holders:
                holder.wait_for_output("connected")
            churn()
            cost("Churn, with connections", crowd, churn)
            for holder in holders:
                print(file=holder.stdin, flush=True)
            cost("Churn, with new connections", crowd, churn)
            cost("All depart", crowd, depart_all)
        finally:
            server.kill_group()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
