#!/usr/bin/python3
"""Runs Larkspur at peak across joined labs, on plain TCP and on Nearwire in turn.

Give every machine the same `run` command, and then give `sum` what they all printed. The machines keep in
step by their clocks alone.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

Figures = dict[str, float]

# The parts of one turn, in seconds. The measurement comes between the second and the third.
CONNECT, WARM_UP, DRAIN, EXIT = 5, 10, 2, 1
FIRST_PORT = 7400
COUNTS = ("requests", "calls", "local_calls", "bytes", "wrong", "errors", "failed_calls")


def wait_until(moment: float) -> None:
    if (left := moment - time.time()) < -1:
        raise SystemExit(f"this machine is {-left:.1f} s behind the others")
    time.sleep(max(0, left))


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


class Machine:
    def __init__(self, prefix: Path) -> None:
        self.command = prefix / "bin/nearwire"
        self.larkspur = prefix / "lib/nearwire/larkspur"
        self.lab = self.ask("lab", "list", "--json")
        self.agents = [Path(self.lab["cgroup"], host["name"]) for host in self.lab["hosts"]]

    def ask(self, *words: str) -> Any:
        return json.loads(subprocess.check_output([self.command, *words]))

    def meters(self) -> Figures:
        return {"seconds": time.monotonic(), "cpu": busy_seconds(),
                "agent_cpu": sum(map(cpu_seconds, self.agents)),
                "lab_cpu": cpu_seconds(Path(self.lab["cgroup"]))}

    def agent_mib(self) -> float:
        members = [(agent / "cgroup.procs").read_text().split() for agent in self.agents]
        return max(sum(map(private_mib, processes)) for processes in members)


class Services:
    """This machine's share of Larkspur."""

    def __init__(self, machine: Machine, plain: bool, options: list[str]) -> None:
        self.processes = [
            subprocess.Popen([machine.command, "lab", "exec", *["--plain"] * plain, vm["name"], "--",
                              machine.larkspur, "--control", f"--index={vm['name'][2:]}", *options],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
            for vm in machine.lab["vms"]]

    def tell(self, line: str) -> None:
        for process in self.processes:
            print(line, file=process.stdin)

    def hear(self) -> Counter[str]:
        total: Counter[str] = Counter()
        for process in self.processes:
            assert process.stdout
            report = json.loads(process.stdout.readline())
            total.update({name: report.get(name, 0) for name in (*COUNTS, "connections")})
        return total

    def end(self) -> None:
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            process.communicate()


def measure(machine: Machine, services: Services, start: float, given: argparse.Namespace) -> Figures:
    services.hear()  # that they are ready
    wait_until(start + CONNECT)
    services.tell(f"concurrency {given.concurrency}")
    wait_until(start + CONNECT + WARM_UP)
    carried = machine.ask("status", "--json")["totals"]
    before = machine.meters()
    services.tell("report")
    wait_until(start + CONNECT + WARM_UP + given.seconds)
    figures = {name: value - before[name] for name, value in machine.meters().items()}
    services.tell("report")
    warm_up = services.hear()
    figures |= services.hear()
    for name in ("wrong", "errors", "failed_calls"):
        figures[name] += warm_up[name]
    totals = machine.ask("status", "--json")["totals"]
    figures |= {name: totals[name] - carried[name] for name in ("shm_bytes", "tcp_bytes")}
    figures |= {"shm_mib": totals["shm_memory_bytes"] / 2**20, "agent_mib": machine.agent_mib()}
    services.tell("concurrency 0")
    wait_until(start + CONNECT + WARM_UP + given.seconds + DRAIN)
    return figures


def run(given: argparse.Namespace) -> None:
    machine = Machine(given.prefix)
    for turn in range(2 * given.rounds):
        start = given.start + turn * (CONNECT + WARM_UP + given.seconds + DRAIN + EXIT)
        plain = turn % 2 == 0
        with tempfile.NamedTemporaryFile("w") as topology:
            for vm in machine.lab["fleet"]:
                print(vm["address"], vm["first_host"], FIRST_PORT + turn, file=topology, flush=True)
            wait_until(start)
            services = Services(machine, plain, [
                f"--topology={topology.name}", f"--seed={int(given.start) + turn // 2}",
                f"--connections={given.connections}", f"--local-share={given.local_share}"])
            try:
                figures = measure(machine, services, start, given)
            finally:
                services.end()
        print(json.dumps({"round": turn // 2, "path": "tcp" if plain else "nearwire", **figures}), flush=True)


def describe(turn: Figures) -> Figures:
    return {"requests per CPU-second": turn["requests"] / turn["cpu"],
            "requests per cgroup-second": turn["requests"] / turn["lab_cpu"],
            "requests per second": turn["requests"] / turn["seconds"],
            "GB/s": turn["bytes"] / turn["seconds"] / 1e9,
            "busy cores": turn["cpu"] / turn["seconds"],
            "connections": turn["connections"],
            "% of calls that leave the host": 100 - 100 * turn["local_calls"] / turn["calls"],
            "% of bytes on rings": 100 * turn["shm_bytes"] / max(1, turn["shm_bytes"] + turn["tcp_bytes"]),
            "shared MiB": turn["shm_mib"],
            "agents' % of a core": 100 * turn["agent_cpu"] / turn["seconds"],
            "agent's MiB": turn["agent_mib"]}


def summarise(given: argparse.Namespace) -> None:
    machines = [[json.loads(line) for line in path.read_text().splitlines()] for path in given.files]
    turns = [turn for machine in machines for turn in machine]
    print(f"{len(machines)} machines: median (lowest to highest) of every machine's every round")
    for path in ("tcp", "nearwire"):
        rows = [describe(turn) for turn in turns if turn["path"] == path]
        for name in rows[0]:
            values = [row[name] for row in rows]
            middle = statistics.median(values)
            print(f"{path:<9}{name:<32}{middle:>10.2f} ({min(values):.2f} to {max(values):.2f})")
    print("Nearwire to TCP, the median machine in each round:")
    for name in ("requests per CPU-second", "requests per cgroup-second", "requests per second"):
        values_by_turn = [[describe(turn)[name] for turn in machine] for machine in machines]
        ratios = [statistics.median(each[turn + 1] / each[turn] for each in values_by_turn)
                  for turn in range(0, len(machines[0]), 2)]
        print(f"{name:<32}", *(f"{ratio:.2f}" for ratio in ratios))
    for name in ("requests", "wrong", "errors", "failed_calls"):
        print(f"{name} in all: {sum(turn[name] for turn in turns)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    runner = commands.add_parser("run", help="run this machine's share, in the lab that is up")
    runner.add_argument("--prefix", type=Path, default=Path("build"), help="holds bin/nearwire")
    runner.add_argument("--start", type=float, required=True, help="Unix time, a little ahead; also the seed")
    runner.add_argument("--rounds", type=int, default=3)
    runner.add_argument("--seconds", type=float, default=5, help="of each measurement")
    runner.add_argument("--connections", type=int, default=12000, help="of each host")
    runner.add_argument("--concurrency", type=int, default=128, help="requests in flight on each host")
    runner.add_argument("--local-share", type=float, default=0.85)
    runner.set_defaults(action=run)
    summer = commands.add_parser("sum", help="summarise what each machine printed")
    summer.add_argument("files", type=Path, nargs="+")
    summer.set_defaults(action=summarise)
    given = parser.parse_args()
    given.action(given)


if __name__ == "__main__":
    main()
