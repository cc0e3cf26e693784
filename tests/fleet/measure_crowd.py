"""Prints what a large fleet costs one real agent: measure_crowd.py HOSTS VMS_PER_HOST.

Each of its VMs has 20 peers on other hosts. In the churn a tenth of all VMs, its own too, are replaced each
minute. Run it as root, with tests/support in PYTHONPATH.
"""

import random
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from crowd import Crowd, address_of, ip
from harness import PYTHON, Lab, raise_descriptor_limit
from measure_agents import nanoseconds_used
from partners import PARTNER, PORT, Partner, act

PEERS = 20
LIFETIME = 600  # seconds
SPAN = 22
BEING_PINGED = 80  # packets a second, which no stand-in sends

# Connects to the address in each line.
CLIENT = """
import socket, sys
held = [socket.create_connection((line.strip(), 7)) for line in sys.stdin]
"""
# Forgets the connections to the address in each line, and sends nothing on them.
SERVER = """
import resource, socket, sys, threading
resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
listener, held = socket.create_server(("0.0.0.0", 7), backlog=4096), {}
def serve():
    while connection := listener.accept()[0]:
        held.setdefault(connection.getsockname()[0], []).append(connection)
threading.Thread(target=serve).start()
print("listening", flush=True)
for line in sys.stdin:
    for connection in held.pop(line.strip(), []):
        connection.setsockopt(socket.IPPROTO_TCP, 19, 1)  # TCP_REPAIR
        connection.close()
"""


def cost(what, crowd, action):
    def packets():
        fleet = crowd.status()["fleet"]
        return fleet["datagrams_sent"] + fleet["datagrams_received"] + 2 * fleet["echoes_sent"]

    worker, before, began = crowd.status()["worker_pid"], packets(), time.monotonic()
    used = nanoseconds_used(worker)
    action()
    seconds = time.monotonic() - began
    memory = int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{worker}/status").read_text())[1]) / 1024
    cores = (nanoseconds_used(worker) - used) / seconds / 1e9
    rate = (packets() - before) / seconds + BEING_PINGED
    print(f"{what}: {seconds:.1f} s, {rate:.0f} packets a second, {cores:.4f} cores, {memory:.0f} MiB")


def at_rate(rate, action):
    began = time.monotonic()
    for count in range(1, round(SPAN * rate) + 1):
        action()
        time.sleep(max(0, began + count / rate - time.monotonic()))


def main(hosts, vms):
    clients, peers = {}, {}

    def any_vm():
        return random.randrange(vms, (hosts - 1) * vms)

    def connect(vm):
        peers[vm].append(peer := any_vm())
        print(address_of(peer), file=clients[vm].stdin, flush=True)
        return peer

    def start_client(vm):
        if vm != "vm0":
            ip(Path("/run/nearwire/labs", lab.name, "netns", vm), "route add 10.64.0.0/10 via 10.1.200.1")
        clients[vm], peers[vm] = lab.start(vm, PYTHON, "-c", CLIENT, plain=True, stdin=subprocess.PIPE), []
        for _ in range(PEERS):
            crowd.tell(f"follow {connect(vm) // vms} {lab.addr(vm)}")

    def replace_peer():
        vm = random.choice([name for name, some in list(peers.items()) if some])
        peer = peers[vm].pop(0)
        print(address_of(peer), file=server.stdin, flush=True)
        crowd.tell(f"replace {peer}")
        connect(vm)

    def replace_own():
        vm = f"vm{random.randrange(1, vms)}"
        del peers[vm]
        act(lab, "crash", vm), act(lab, "start", vm)
        start_client(vm)

    def look_up():
        """A host answers as many lookups as it makes."""
        crowd.tell(f"follow {any_vm() // vms} 172.16.{any_vm() % 256}.1")

    def churn():
        rates = {
            lambda: crowd.tell(f"replace {any_vm()}"): hosts * vms / LIFETIME,
            replace_peer: vms * PEERS / LIFETIME,
            replace_own: vms / LIFETIME,
            look_up: 2 * vms * PEERS / LIFETIME,
        }
        list(pool.map(at_rate, rates.values(), rates))

    def crash(what, vm, before=lambda: None):
        partner = Partner(lab, "vm0", address_of(vm))
        before()
        crashed = time.time()
        crowd.crash(vm)
        print(f"{what}: the error came after {partner.report()['at'] - crashed:.2f} s")

    raise_descriptor_limit()
    with Lab(1, vms) as lab, Crowd(lab, hosts - 1, vms) as crowd, ThreadPoolExecutor(vms) as pool:
        partners_server = crowd.start(PYTHON, PARTNER, "serve", PORT)
        server = crowd.start(PYTHON, "-c", SERVER, stdin=subprocess.PIPE)
        try:
            cost("Joining", crowd, crowd.await_agent)
            server.wait_for_output("listening")
            for vm in list(lab.host_of):
                start_client(vm)
            time.sleep(12)
            assert crowd.status()["fleet"]["reachable_hosts"] == hosts
            cost("Idle", crowd, lambda: time.sleep(5))
            cost("Churn", crowd, churn)
            crash("A crash", 0)
            crash("A crash after a reload", 1, lambda: crowd.ask("agent", "reload"))
            cost("All depart", crowd, lambda: list(pool.map(lambda vm: crowd.ask("vm", "depart", vm), peers)))
        finally:
            partners_server.kill_group(), server.kill_group()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
