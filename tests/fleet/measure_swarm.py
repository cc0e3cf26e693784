"""Prints how up to 1,000 real agents form a fleet and miss a rack: measure_swarm.py HOSTS.

Each agent has a namespace of its own behind one router, and no VM. A lab has VMs, but 256 hosts at most.
Run it as root, with tests/support in PYTHONPATH.
"""

import ipaddress
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path
from statistics import median

from crowd import ip
from harness import NEARWIRE, Process, raise_descriptor_limit
from measure_agents import print_cost

# Without ARP, whose table all namespaces share.
LINK = "address 02:00:00:00:00:01 arp off addrgenmode none"
WITH_OWN_STORE_AND_LOG = """
mkdir -p /run/nearwire
mount -t tmpfs -o mode=755 tmpfs /run/nearwire
exec "$@" 2>"$0"
"""


def address_of(host):
    return ipaddress.ip_address("10.3.0.1") + host


def main(hosts, folder, stack):
    def in_new_namespace(*command):
        """The command starts after a line."""
        waiting = ["unshare", "--net", "sh", "-c", 'echo apart; read -r _; exec "$@"', "-"]
        process = Process([*waiting, *map(str, command)], stdin=subprocess.PIPE)
        stack.callback(process.kill_group)
        ends.callback(process.wait)
        process.wait_for_output("apart")
        return process, f"/proc/{process.pid}/ns/net"

    def plug_in(host):
        settings = f"listen={address_of(host)}:7946", f"peers={address_of(0)}:7946", f"key_file={folder}/key"
        options = [f"--set=fleet.{setting}" for setting in settings]
        logged = ["unshare", "--mount", "sh", "-ec", WITH_OWN_STORE_AND_LOG, folder / f"{host}.log"]
        command = [NEARWIRE, "agent", "--state-dir", folder / str(host), *options]
        agent, netns = in_new_namespace(*logged, *command)
        ip(wires, f"link add h{host} type veth peer eth0 netns {agent.pid}", f"link set h{host} {LINK}",
           f"link set h{host} up", f"route add {address_of(host)} dev h{host}")
        ip(netns, f"link set eth0 {LINK}", "link set eth0 up", "link set lo up",
           f"address add {address_of(host)}/16 dev eth0")
        stack.enter_context(open(netns))  # so that its link and counters outlive the agent
        return agent

    def status(host):
        command = [NEARWIRE, "status", "--json", "--state-dir", folder / str(host)]
        done = subprocess.run(command, capture_output=True, timeout=30)
        return json.loads(done.stdout)["hosts"][0] if done.returncode == 0 else {}

    def worker_that_reaches_all(host):
        while (found := status(host)).get("fleet", {}).get("reachable_hosts") != hosts:
            assert time.time() - began < 45, found.get("fleet")
            time.sleep(0.1)
        return found["worker_pid"]

    def packets():
        rows = [line.split() for line in Path(f"/proc/{router.pid}/net/dev").read_text().splitlines()[2:]]
        return sum(int(row[2]) + int(row[10]) for row in rows)

    def verdicts(judges):
        lines = [line for host in judges for line in open(folder / f"{host}.log") if "host_silent" in line]
        events = map(json.loads, lines)
        return [(event["peer"], datetime.fromisoformat(event["time"]).timestamp()) for event in events]

    def cut_off(living, end):
        lost = {f"{address_of(host)}:7946" for host in range(living, end)}
        before, cut = packets(), time.time()
        # A link with another address neither takes nor delivers anything. Dead hosts use no cores.
        ip(wires, *[f"link set h{host} address 02:00:00:00:00:02" for host in range(living, end)])
        for agent in agents[living:end]:
            agent.kill_group()
        print_cost(f"{len(lost)} die", workers[:living], lambda: time.sleep(6))
        print(f"That took each {(packets() - before) // hosts} packets")
        given = [(peer in lost, moment - cut) for peer, moment in verdicts(range(living)) if moment > cut]
        delays = sorted(delay for is_right, delay in given if is_right)
        print(f"{len(delays)} of {living * len(lost)} verdicts, and {len(given) - len(delays)} false ones")
        if delays:
            print(f"They came after {delays[0]:.2f} to {delays[-1]:.2f} s, half by {median(delays):.2f} s")

    ends = stack.enter_context(ExitStack())  # once all have been killed
    (folder / "key").touch(0o600)
    (folder / "key").write_bytes(bytes(32))
    router, wires = in_new_namespace("true")
    subprocess.run(["nsenter", f"--net={wires}", "sysctl", "-q", "net.ipv4.ip_forward=1"], check=True)
    agents = [plug_in(host) for host in range(hosts)]
    began = time.time()
    for agent in agents:
        print(file=agent.stdin, flush=True)
    with ThreadPoolExecutor(4) as pool:
        workers = list(pool.map(worker_that_reaches_all, range(hosts)))
    print(f"All reach all after {time.time() - began:.1f} s at most")
    print(f"That took each {packets() // hosts} packets", flush=True)
    time.sleep(3)
    before = packets()
    print_cost("Idle", workers, lambda: time.sleep(5))
    print(f"Idle packets a second for each host: {(packets() - before) / 5 / hosts:.0f}")
    print("False verdicts:", len(verdicts(range(hosts))), flush=True)
    cut_off(hosts - 1, hosts)
    cut_off(hosts - 1 - hosts // 25, hosts - 1)


if __name__ == "__main__":
    raise_descriptor_limit()
    with tempfile.TemporaryDirectory(dir="/run") as name, ExitStack() as processes:
        main(int(sys.argv[1]), Path(name), processes)
