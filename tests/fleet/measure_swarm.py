"""Prints how up to 1,000 real agents form a fleet and take faults: measure_swarm.py HOSTS [SETTING...].

Each agent has a namespace of its own behind one router, and no VM. A lab has VMs, but 256 hosts a machine.
Run it as root, with tests/support in PYTHONPATH.
"""

import ipaddress
import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import median

from crowd import ip
from harness import NEARWIRE, Process, raise_descriptor_limit
from measure_agents import print_cost

# All namespaces share one table of neighbours, and its lock. Even with ARP off, each peer on a link would
# take an entry there. So each end of a link has one permanent neighbour.
LINK = "address 02:00:00:00:00:01 arp off addrgenmode none"
NEIGHBOUR = "lladdr 02:00:00:00:00:01 nud permanent"
GATEWAY = "10.4.0.1"
WITH_OWN_STORE_AND_LOG = """
mkdir -p /run/nearwire
mount -t tmpfs -o mode=755 tmpfs /run/nearwire
exec "$@" 2>"$0"
"""
LONGEST = 30  # seconds
HALVES = "10.3.0.0/17", "10.3.128.0/17"
BETWEEN_HALVES = [f"from {one} to {other} blackhole" for one, other in (HALVES, HALVES[::-1])]


def address_of(host):
    return ipaddress.ip_network(HALVES[host % 2])[1 + host // 2]


def busy_seconds():
    """Of all cores."""
    ticks = [int(count) for count in Path("/proc/stat").read_text().split()[1:8]]
    return (sum(ticks) - ticks[3] - ticks[4]) / os.sysconf("SC_CLK_TCK")


def main(hosts, more_settings, folder, stack):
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
        options = [f"--set=fleet.{setting}" for setting in (*settings, *more_settings)]
        logged = ["unshare", "--mount", "sh", "-ec", WITH_OWN_STORE_AND_LOG, folder / f"{host}.log"]
        command = [NEARWIRE, "agent", "--state-dir", folder / str(host), *options]
        agent, netns = in_new_namespace(*logged, *command)
        ip(wires, f"link add h{host} type veth peer eth0 netns {agent.pid}", f"link set h{host} {LINK}",
           f"link set h{host} up", f"route add {address_of(host)} dev h{host}",
           f"neighbour add {address_of(host)} dev h{host} {NEIGHBOUR}")
        ip(netns, f"link set eth0 {LINK}", "link set eth0 up", "link set lo up",
           f"address add {address_of(host)} dev eth0", f"neighbour add {GATEWAY} dev eth0 {NEIGHBOUR}",
           f"route add default via {GATEWAY} dev eth0 onlink")
        stack.enter_context(open(netns))  # so that its link and counters outlive the agent
        return agent

    def ask(host, command):
        """Without `nearwire`, a thousand of which would take longer than the fleet does."""
        try:
            with socket.socket(socket.AF_UNIX) as agent:
                agent.settimeout(LONGEST)
                agent.connect(str(folder / str(host) / "control.sock"))
                agent.sendall(json.dumps({"version": 1, "command": command}).encode() + b"\n")
                return json.loads(agent.makefile().readline()).get("result", {})
        except (OSError, ValueError):
            return {}

    def await_fleet(what, action):
        def spent():
            seconds = (busy_seconds() - used) / hosts
            return f"for {(packets() - before) // hosts} packets and {seconds:.2f} CPU-s each"

        def await_host(host):
            while (reached := ask(host, "fleet").get("reachable_hosts")) != hosts:
                if time.time() - began > LONGEST:
                    sys.exit(f"{what}: after {LONGEST} s, host {host} reaches {reached}, {spent()}")
                time.sleep(0.1)

        before, used, began = packets(), busy_seconds(), time.time()
        action()
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(await_host, range(hosts)))
            print(f"{what}: all reach all in {time.time() - began:.1f} s, {spent()}", flush=True)
            watch(began)
            print("  verdicts:", sum(moment > began for _, _, moment in verdicts(range(hosts))), flush=True)
            return [found["worker_pid"] for found in pool.map(lambda host: ask(host, "status"), range(hosts))]

    def watch(began):
        """Until 10 s after then."""
        counts = [packets()]
        while len(counts) < 2 or time.time() < began + 9.5:
            time.sleep(1)
            counts.append(packets())
        print("  then each second:", *[(later - last) // hosts for last, later in pairwise(counts)])

    def cut_into_halves():
        began = time.time()
        ip(wires, *[f"rule add {rule}" for rule in BETWEEN_HALVES])
        print("A cut into halves:")
        watch(began)
        sides = {f"{address_of(host)}:7946": host % 2 for host in range(hosts)}
        given = [(sides[peer] != judge % 2, moment - began) for judge, peer, moment in verdicts(range(hosts))
                 if moment > began]
        report(given, hosts * hosts // 2)

    def report(given, due):
        delays = sorted(delay for is_right, delay in given if is_right)
        times = f", in {delays[0]:.2f} to {delays[-1]:.2f} s, half by {median(delays):.2f}" if delays else ""
        print(f"  {len(delays)} of {due} verdicts{times}. False: {len(given) - len(delays)}", flush=True)

    def packets():
        rows = [line.split() for line in Path(f"/proc/{router.pid}/net/dev").read_text().splitlines()[2:]]
        return sum(int(row[2]) + int(row[10]) for row in rows)

    def verdicts(judges):
        lines = [(host, line) for host in judges for line in open(folder / f"{host}.log")]
        events = [(host, json.loads(line)) for host, line in lines if "host_silent" in line]
        return [(host, one["peer"], datetime.fromisoformat(one["time"]).timestamp()) for host, one in events]

    def print_events():
        logs = [log.read_text() for log in folder.glob("*.log")]
        print("Logged:", dict(Counter(re.findall(r'"event":"(\w+)"', "".join(logs)))), flush=True)

    def crash_the_last():
        last, lost = hosts - 1, f"{address_of(hosts - 1)}:7946"
        began = time.time()
        # A link with another address neither takes nor delivers anything.
        ip(wires, f"link set h{last} address 02:00:00:00:00:02")
        print("One dies:")
        watch(began - 6)
        report([(peer == lost, at - began) for _, peer, at in verdicts(range(last)) if at > began], last)
        ip(wires, f"link set h{last} {LINK}")

    ends = stack.enter_context(ExitStack())  # once all have been killed
    (folder / "key").touch(0o600)
    (folder / "key").write_bytes(bytes(32))
    router, wires = in_new_namespace("true")
    subprocess.run(["nsenter", f"--net={wires}", "sysctl", "-q", "net.ipv4.ip_forward=1"], check=True)
    with ThreadPoolExecutor(8) as pool:
        agents = list(pool.map(plug_in, range(hosts)))
    # Starting agents take precedence, and would keep this program from starting the rest.
    os.nice(-20)
    with suppress(OSError):
        os.setsid()
        Path("/proc/self/autogroup").write_text("-20")
    stack.callback(print_events)
    workers = await_fleet("A cold start", lambda: [print(file=agent.stdin, flush=True) for agent in agents])
    print_cost("Idle", workers, lambda: time.sleep(2))
    workers = await_fleet("All restart", lambda: [os.kill(worker, signal.SIGKILL) for worker in workers])
    crash_the_last()
    time.sleep(3)
    cut_into_halves()
    await_fleet("It heals", lambda: ip(wires, *[f"rule del {rule}" for rule in BETWEEN_HALVES]))


if __name__ == "__main__":
    raise_descriptor_limit()
    with tempfile.TemporaryDirectory(dir="/run") as name, ExitStack() as processes:
        main(int(sys.argv[1]), sys.argv[2:], Path(name), processes)
