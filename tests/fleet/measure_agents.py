"""Prints what crash detection costs real agents, and how fast it is: measure_agents.py HOSTS VMS_PER_HOST.

Run it as root, with tests/support in PYTHONPATH.
"""

import json
import random
import statistics
import sys
import time

from harness import PYTHON, Lab, wait_until
from partners import Partner, fleets, serve

# Prints when a VM's kernel last answered. The lab may wait for a kernel lock before it can cut a link.
LISTEN = """
import socket, sys, time
while True:
    try:
        socket.create_connection((sys.argv[1], 1), timeout=0.9)
    except ConnectionRefusedError:
        print(time.time(), flush=True)
        time.sleep(0.01)
    except OSError:
        break
"""


def workers(lab):
    hosts = json.loads(lab.cli("status", "--json").stdout)["hosts"]
    return [host["worker_pid"] for host in hosts]


def nanoseconds_used(worker):
    """By all its threads, those that have ended included."""
    return time.clock_gettime_ns((~worker << 3) | 2)


def print_cost(what, pids, action):
    def used():
        return [nanoseconds_used(worker) for worker in pids]

    before, start = used(), time.monotonic()
    action()
    seconds = time.monotonic() - start
    shares = [(after - earlier) / 1e7 / seconds for earlier, after in zip(before, used())]
    print(f"{what}, {seconds:.0f} s: {statistics.median(shares):.3f}% of a core, {max(shares):.3f}% at most")


def migrate_about(lab):
    for _ in range(100):
        start = time.monotonic()
        vm = random.choice(list(lab.host_of))
        lab.migrate(vm, random.choice([host for host in lab.hosts if host != lab.host_of[vm]]))
        time.sleep(max(0, start + 0.1 - time.monotonic()))


def print_delays(lab, kind):
    delays, waits = [], []
    for _ in range(8):
        server = random.choice(list(lab.host_of))
        victim = server if kind == "VM" else lab.host_of[server]
        lab.host_of = {vm: host for vm, host in lab.host_of.items() if victim not in (vm, host)}
        serve(lab, server)
        partners = [Partner(lab, vm, server) for vm in random.sample(list(lab.host_of), 5)]
        listener = lab.start(next(iter(lab.host_of)), PYTHON, "-c", LISTEN, lab.addr(server), plain=True)
        listener.wait_for_output(".")
        ordered = json.loads(lab.cli("lab", "crash", victim, "--json").stdout)["at_ns"] / 1e9
        crashed = float(listener.finish().split()[-1])
        waits.append(crashed - ordered)
        for report in map(Partner.report, partners):
            assert report["ending"] == "ECONNRESET"
            delays.append(report["at"] - crashed)
    print(f"{kind} crash to error, {len(delays)} partners: {min(delays):.3f} to {max(delays):.3f} s")
    print(f"Before that, the lab took up to {max(waits):.3f} s to cut the link")


def verdicts(lab):
    return sum(fleet["host_verdicts"] for fleet in fleets(lab))


def main(hosts, vms):
    with Lab(hosts, vms) as lab:
        wait_until(
            lambda: all(fleet["reachable_hosts"] == hosts for fleet in fleets(lab)), "the fleet to form"
        )
        time.sleep(3)
        # A host that the lab starts late is rightly judged by those that started first.
        before = verdicts(lab)
        pids = workers(lab)
        print_cost("Idle", pids, lambda: time.sleep(20))
        print_cost("100 migrations", pids, lambda: migrate_about(lab))
        print("False verdicts:", verdicts(lab) - before)
        print_cost("8 VM crashes", pids, lambda: print_delays(lab, "VM"))
        print_delays(lab, "Host")


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]))
