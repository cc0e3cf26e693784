#!/usr/bin/python3
"""Lets several designs take turns at one workload, and prints each one's ratios to the first.

    ab.py WORKLOAD LOAD TURNS DESIGN...

LOAD is c50 for a closed loop or r20000 for a rate. A design is `tcp`, or a build folder, with any of
,SETTING=VALUE for its agent, ,VARIABLE=VALUE for its programs and ,NUMBER=VALUE for switches.patch.
The variable PREFIX is a command that starts both programs, such as taskset.
Designs that differ only in switches run on the same processes.
"""

import json
import os
import random
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

BUILD = Path(os.environ["NEARWIRE_BUILD"])
FOLDER = Path(tempfile.mkdtemp())
SETTLE, SLICE = float(os.environ.get("SETTLE", "0.1")), float(os.environ.get("SLICE", "0.25"))


def commands(workload: str) -> tuple[list[str], list[str]]:
    asker = [str(BUILD / "lib/nearwire/asker"), "--port=7000", "--seed=1", "--address=10.1.0.1"]
    if workload == "redis":
        server = ["redis-server", "--port", "7000", "--protected-mode", "no", "--save", ""]
        return server, [*asker, "--protocol=redis", "--size=100", "--connections=50"]
    if workload.startswith("block"):
        count, server_work, client_work = (workload[5:].split("-") + ["40", "8"])[:3]
        both = [*asker, "--wait=block", "--size=200", "--reply-size=200", f"--threads={count}"]
        return (
            [*both, "--answer=thread", f"--work-us={server_work}"],
            [*both, f"--connections={count}", f"--work-us={client_work}"],
        )
    sources = Path(__file__).resolve().parents[3] / "tools/bench/go"
    files = ["main.go", "protocols.go"] + ["grpc.go"] * (workload == "grpc")
    go = {"CGO_ENABLED": "0", "GO111MODULE": "off", "GOPATH": "/usr/share/gocode", "HOME": "/root"}
    build = ["go", "build", "-o", str(FOLDER / "gopher"), *files]
    subprocess.run(build, cwd=sources, env=os.environ | go, check=True)
    client = [str(FOLDER / "gopher"), f"--protocol={workload}", "--address=10.1.0.1:7000"]
    return [*client, "--serve"], client


class Pair:
    """A lab with a server and its client, each in a session of its own."""

    def __init__(self, key: tuple[str, ...], number: int, programs: tuple[list[str], list[str]]) -> None:
        self.switches = FOLDER / f"switches{number}"
        self.switches.write_bytes(bytes(4096))
        self.lab = [str((BUILD if key[0] in ("tcp", "") else Path(key[0])) / "bin/nearwire"), "lab"]
        self.env = os.environ | {"NEARWIRE_LAB": f"ab{os.getpid()}x{number}", "SWITCHES": str(self.switches)}
        self.env |= dict(each.split("=") for each in key[1:] if each[0].isupper())
        settings = [f"--set={each}" for each in key[1:] if each[0].islower()]
        self.run("up", "--hosts=1", *settings)
        for vm in "vm0", "vm1":
            self.run("exec", "--plain", vm, "--", "sysctl", "-qw", "net.ipv4.tcp_congestion_control=reno")
        start = [*self.env.get("PREFIX", "").split(), *self.lab, "exec"] + ["--plain"] * (key[0] == "tcp")
        options: dict[str, Any] = {"env": self.env, "start_new_session": True, "text": True}
        serve = [*start, "vm0", "--", *programs[0]]
        self.server = subprocess.Popen(serve, stdout=subprocess.DEVNULL, **options)
        time.sleep(0.4)
        options |= {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.client: Any = subprocess.Popen([*start, "vm1", "--", *programs[1]], **options)
        self.client.stdout.readline()

    def run(self, *words: str) -> None:
        subprocess.run([*self.lab, *words], env=self.env, check=True, stdout=subprocess.DEVNULL)

    def tell(self, line: str) -> None:
        print(line, file=self.client.stdin, flush=True)

    def sample(self) -> tuple[dict[str, Any], float, float]:
        self.tell("report")
        report = json.loads(self.client.stdout.readline())
        cpu = sum(time.clock_gettime(~each.pid << 3 | 2) for each in (self.server, self.client))
        return report, cpu, time.monotonic()


def switches_made() -> int:
    return int(Path("/proc/stat").read_text().split("ctxt ")[1].split()[0])


def percentile(counts: list[list[int]], rank: float) -> float:
    for nanoseconds, count in sorted(counts):
        if (rank := rank - count) <= 0:
            return nanoseconds / 1000
    return 0


def measure(pair: Pair) -> list[float]:
    _, cpu, began = pair.sample()
    switches = switches_made()
    time.sleep(SLICE)
    report, later_cpu, ended = pair.sample()
    requests = max(report["requests"], 1)
    made = (switches_made() - switches) / requests
    latencies = [percentile(report["latency_ns"], share * requests) for share in (0.5, 0.99)]
    return [requests / (later_cpu - cpu), requests / (ended - began), *latencies, made]


def main() -> None:
    workload, load, turns, *designs = sys.argv[1:]
    order = ("concurrency " if load[0] == "c" else "rate ") + load[1:]
    programs = commands(workload)
    keys = {each: tuple(part for part in each.split(",") if not part[:1].isdigit()) for each in designs}
    pairs: dict[tuple[str, ...], Pair] = {}
    found: dict[str, list[list[float]]] = {each: [] for each in designs}
    try:
        for number, key in enumerate(dict.fromkeys(keys.values())):
            pairs[key] = Pair(key, number, programs)
        for _ in range(int(turns)):
            for key in random.sample(list(pairs), len(pairs)):
                pair, own = pairs[key], [each for each in designs if keys[each] == key]
                pair.tell(order)
                time.sleep(0.4 * (key[0] != "tcp"))
                for design in random.sample(own, len(own)):
                    values = dict(part.split("=") for part in design.split(",")[1:])
                    numbers = [int(values.get(str(index), 0)) for index in range(64)]
                    with pair.switches.open("r+b") as file:
                        file.write(struct.pack("64i", *numbers))
                    time.sleep(SETTLE)
                    found[design].append(measure(pair))
                    if len(found[design]) == int(turns) and "OBSERVE" in os.environ:
                        subprocess.run(["sh", "-c", os.environ["OBSERVE"], "sh", str(designs.index(design))])
                pair.tell("concurrency 0")
    finally:
        for pair in pairs.values():
            pair.run("down")
    print(f"== {workload} {load}: per CPU-second, its ratio (quartiles), per second, p50, p99, switches")
    for design, rows in found.items():
        ratios = [row[0] / first[0] for row, first in zip(rows, found[designs[0]])]
        low, middle, high = statistics.quantiles(ratios)
        cpu, rate, p50, p99, switches = map(statistics.median, zip(*rows))
        print(f"{design:32} {cpu:8.0f} {middle:5.2f} ({low:.2f}-{high:.2f})", end=" ")
        print(f"{rate:8.0f} {p50:6.0f} {p99:7.0f} {switches:6.3f}")


main()
