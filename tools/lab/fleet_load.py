#!/usr/bin/python3
"""Runs Larkspur across joined labs, on plain TCP and on Nearwire in shuffled turns.

Give every machine the same `run` command, and then give `sum` what they all printed. For each of `--sizes`,
all the machines form fleets of that size side by side, so each machine is compared with itself.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import accumulate
from pathlib import Path
from typing import Any

from fleet_lab import TARGET_RATE, Lab, add_options, joined_lab, wait_until

Figures = dict[str, float]
Turn = dict[str, Any]

# In seconds. A turn's measurement comes after its warm-up.
LAB_UP, CONNECT, WARM_UP, DRAIN, EXIT = 12, 6, 10, 1, 1
VMS = 40
FIRST_PORT = 7400
COUNTS = ("requests", "calls", "local_calls", "bytes", "wrong", "errors", "failed_calls", "connections")


def cpu_seconds(cgroup: Path) -> float:
    return int((cgroup / "cpu.stat").read_text().split()[1]) / 1e6


def busy_seconds() -> float:
    """Of the whole machine, so that its tunnels count too."""
    idle = sum(map(int, Path("/proc/stat").read_text().split()[4:6])) / os.sysconf("SC_CLK_TCK")
    return time.monotonic() * os.sysconf("SC_NPROCESSORS_ONLN") - idle


def private_mib(process: str) -> float:
    """A process's resident memory, apart from the channels that it maps."""
    fields = dict(line.split(":") for line in Path(f"/proc/{process}/status").read_text().splitlines())
    return sum(int(fields[name].split()[0]) for name in ("RssAnon", "RssFile")) / 1024


def p99_us(latencies: Counter[int]) -> float:
    """`latencies` counts requests by their nanoseconds."""
    ordered = sorted(latencies)
    below = accumulate(latencies[each] for each in ordered)
    return next((each / 1000 for each, count in zip(ordered, below) if count >= 0.99 * latencies.total()), 0)


class Machine:
    def __init__(self, lab: Lab, prefix: Path) -> None:
        self.command = lab.command
        self.ask = lab.ask
        self.lab = lab.listed
        self.larkspur = prefix / "lib/nearwire/larkspur"
        self.agents = [Path(self.lab["cgroup"], host["name"]) for host in self.lab["hosts"]]

    def meters(self) -> Figures:
        return {"seconds": time.monotonic(), "cpu": busy_seconds(),
                "agent_cpu": sum(map(cpu_seconds, self.agents)) / len(self.agents),
                "lab_cpu": cpu_seconds(Path(self.lab["cgroup"]))}

    def agent_mib(self) -> float:
        members = [(agent / "cgroup.procs").read_text().split() for agent in self.agents]
        return max(sum(map(private_mib, processes)) for processes in members)


class Services:
    """This machine's share of Larkspur. Each service has its own session, and so its own scheduling group."""

    def __init__(self, machine: Machine, plain: bool, options: list[str]) -> None:
        self.processes = [
            subprocess.Popen([machine.command, "lab", "exec", *["--plain"] * plain, vm["name"], "--",
                              machine.larkspur, "--control", f"--index={vm['name'][2:]}", *options],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1,
                             start_new_session=True)
            for vm in machine.lab["vms"]]

    def tell(self, line: str) -> None:
        for process in self.processes:
            print(line, file=process.stdin)

    def hear(self) -> Figures:
        total: Counter[str] = Counter()
        latencies: Counter[int] = Counter()
        for process in self.processes:
            assert process.stdout
            report = json.loads(process.stdout.readline())
            total.update({name: report.get(name, 0) for name in COUNTS})
            latencies.update(dict(report.get("latency_ns", [])))
        return {**total, "p99_us": p99_us(latencies)}

    def end(self) -> None:
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            process.communicate()


def measure(machine: Machine, services: Services, start: float, seconds: float) -> Figures:
    # The agents' work on these questions is left out of their meters.
    wait_until(start - 0.5)
    carried = machine.ask("status", "--json")["totals"]
    wait_until(start)
    before = machine.meters()
    services.tell("report")
    wait_until(start + seconds)
    figures = {name: value - before[name] for name, value in machine.meters().items()}
    services.tell("report")
    warm_up = services.hear()
    figures |= services.hear()
    for name in ("wrong", "errors", "failed_calls"):
        figures[name] += warm_up[name]
    status = machine.ask("status", "--json")
    totals, hosts = status["totals"], status["hosts"]
    figures |= {name: totals[name] - carried[name] for name in ("shm_bytes", "tcp_bytes")}
    return figures | {"shm_mib": totals["shm_memory_bytes"] / 2**20 / len(hosts),
                      "agent_mib": machine.agent_mib(),
                      "fleet_hosts": min(host["fleet"]["reachable_hosts"] for host in hosts),
                      "verdicts": sum(host["fleet"]["host_verdicts"] for host in hosts)}


@contextmanager
def loaded(machine: Machine, plain: bool, port: int, start: float, load: str,
           options: list[str]) -> Iterator[Services]:
    """Starts the services at `start`, and their load CONNECT seconds later."""
    with tempfile.NamedTemporaryFile("w") as topology:
        for vm in machine.lab["fleet"]:
            print(vm["address"], vm["first_host"], port, file=topology, flush=True)
        wait_until(start)
        services = Services(machine, plain, [f"--topology={topology.name}", *options])
        try:
            services.hear()  # that they are ready
            wait_until(start + CONNECT)
            services.tell(load)
            yield services
        finally:
            services.end()


def load_of(given: argparse.Namespace) -> str:
    return f"rate {given.rate} 1" if given.rate else f"concurrency {given.concurrency}"


def shape_of(given: argparse.Namespace, number: int) -> list[str]:
    return [f"--seed={given.start + number}", f"--connections={given.connections}",
            f"--local-share={given.local_share}", f"--mix={given.mix}"]


def run_fleet(machine: Machine, size: int, start: float, given: argparse.Namespace) -> float:
    """Returns when its last turn ends, by the timetable."""
    order = random.Random(given.start + size)
    turns = [(number, path, load_of(given), WARM_UP, given.seconds)
             for number in range(given.rounds) for path in order.sample(["tcp", "nearwire"], 2)]
    if given.steady:
        turns += [(given.rounds, path, load, given.steady, 2 * given.seconds)
                  for path, load in (("steady", load_of(given)), ("target", f"rate {TARGET_RATE}"))]
    for port, (number, path, load, warm_up, seconds) in enumerate(turns, FIRST_PORT):
        with loaded(machine, path == "tcp", port, start, load, shape_of(given, number)) as services:
            figures = measure(machine, services, start + CONNECT + warm_up, seconds)
            services.tell("concurrency 0")
            start += CONNECT + warm_up + seconds + DRAIN + EXIT
            wait_until(start - EXIT)
        print(json.dumps({"size": size, "round": number, "path": path, **figures}), flush=True)
    return start


def watch(machine: Machine, start: float, given: argparse.Namespace) -> None:
    """Prints Nearwire's figures for each second, while something outside destroys a machine."""
    options = [*shape_of(given, given.rounds), "--reconnect"]
    with loaded(machine, False, FIRST_PORT - 1, start, load_of(given), options) as services:
        for second in range(int(start) + CONNECT + WARM_UP, int(start) + CONNECT + WARM_UP + given.watch):
            time.sleep(max(0.0, second - time.time()))
            services.tell("report")
            print(json.dumps({"time": second, **services.hear()}), file=sys.stderr, flush=True)


def run(given: argparse.Namespace) -> None:
    if any(len(given.machines) % size != 0 for size in given.sizes):
        raise SystemExit(f"--sizes: each must divide the number of machines, {len(given.machines)}")
    start = given.start
    for turn, size in enumerate(given.sizes):
        with joined_lab(given, size, given.hosts, VMS, turn) as lab:
            lab.set_tcp("congestion_control", "reno")  # as `nearwire bench` does: pacing would slow TCP
            start = run_fleet(Machine(lab, given.prefix), size, start + LAB_UP * given.hosts**0.5, given)
            if given.watch and turn == len(given.sizes) - 1:
                watch(Machine(lab, given.prefix), start, given)


def describe(turn: Turn) -> Figures:
    return {"requests per CPU-second": turn["requests"] / turn["cpu"],
            "p99 in microseconds": turn["p99_us"],
            "GB/s": turn["bytes"] / turn["seconds"] / 1e9,
            "busy cores": turn["cpu"] / turn["seconds"],
            "of them outside the lab": (turn["cpu"] - turn["lab_cpu"]) / turn["seconds"],
            "connections": turn["connections"],
            "% of calls that leave the host": 100 - 100 * turn["local_calls"] / turn["calls"],
            "% of bytes on rings": 100 * turn["shm_bytes"] / max(1, turn["shm_bytes"] + turn["tcp_bytes"]),
            "shared MiB a host": turn["shm_mib"],
            "an agent's % of a core": 100 * turn["agent_cpu"] / turn["seconds"],
            "an agent's MiB": turn["agent_mib"],
            "hosts that each agent reaches": turn["fleet_hosts"]}


def spread(values: list[float]) -> str:
    return f"{statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})"


def gains(machine: list[Turn], size: int) -> list[float]:
    """Nearwire's requests per CPU-second to TCP's, in each round."""
    tcp, nearwire = ([turn["requests"] / turn["cpu"] for turn in machine
                      if (turn["size"], turn["path"]) == (size, path)] for path in ("tcp", "nearwire"))
    return [ours / theirs for ours, theirs in zip(nearwire, tcp, strict=True)]


def summarise(given: argparse.Namespace) -> None:
    machines = [[json.loads(line) for line in path.read_text().splitlines()] for path in given.files]
    sizes = sorted({turn["size"] for turn in machines[0]})
    for size in sizes:
        print(f"{len(machines)} machines in fleets of {size}: median (lowest to highest)")
        turns = [turn for machine in machines for turn in machine if turn["size"] == size]
        for path in dict.fromkeys(turn["path"] for turn in turns):
            rows = [describe(turn) for turn in turns if turn["path"] == path]
            for name in rows[0]:
                print(f"  {path:<9}{name:<32}{spread([row[name] for row in rows])}")
        for name, group in (("all", machines), ("the first four", machines[:4])):
            rounds = zip(*(gains(machine, size) for machine in group))
            print(f"  gain in each round, {name}:", *(f"{statistics.median(each):.2f}" for each in rounds))
        changes = [statistics.median(gains(machine, size)) / statistics.median(gains(machine, sizes[0]))
                   for machine in machines]
        print(f"  each machine's gain to its own in a fleet of {sizes[0]}: {spread(changes)}")
        print("  in all:", *(f"{name} {sum(turn[name] for turn in turns)}"
                             for name in ("requests", "wrong", "errors", "failed_calls", "verdicts")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    runner = commands.add_parser("run", help="run this machine's share")
    add_options(runner)
    runner.add_argument("--sizes", type=int, nargs="+", required=True, help="machines in a fleet")
    runner.add_argument("--hosts", type=int, default=1, help=f"on each machine, of {VMS} VMs")
    runner.add_argument("--rounds", type=int, default=3)
    runner.add_argument("--seconds", type=float, default=5, help="of each measurement")
    runner.add_argument("--steady", type=float, default=30,
                        help="warm-up of two more turns, at peak and at 2 GB/s, for the agent's CPU; or 0")
    runner.add_argument("--connections", type=int, default=12000, help="of each host")
    runner.add_argument("--concurrency", type=int, default=1024, help="requests in flight on each host")
    runner.add_argument("--rate", type=float, help="requests a second on each host, in an open loop instead")
    runner.add_argument("--mix", default="heavy", help="Larkspur's sizes of messages")
    runner.add_argument("--watch", type=int, default=0, metavar="SECONDS",
                        help="then keep the last fleet loaded, and print each second's figures on stderr")
    runner.set_defaults(action=run)
    summer = commands.add_parser("sum", help="summarise what each machine printed, in the machines' order")
    summer.add_argument("files", type=Path, nargs="+")
    summer.set_defaults(action=summarise)
    given = parser.parse_args()
    given.action(given)


if __name__ == "__main__":
    main()
