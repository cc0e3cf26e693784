#!/usr/bin/python3
"""Keeps a client and a server for each option alive, and runs the options in turn, a slice each."""

import argparse
import bisect
import itertools
import math
import mmap
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("program", help="with its arguments")
parser.add_argument("options", nargs="+", help="tcp, old ($OLD's build) or variables. The first is the base")
parser.add_argument("--turns", type=int, default=30)
parser.add_argument("--slice", type=float, default=0.1)
parser.add_argument("--hogs", action="store_true")
parser.add_argument("--far", action="store_true", help="between hosts")
parser.add_argument("--then", help="a command to run beside each option, with its PIDS")
args = parser.parse_args()
cpus = sorted(os.sched_getaffinity(0))
os.environ["NEARWIRE_LAB"] = f"slices{os.getpid()}"


def lab(*words: str) -> str:
    return subprocess.check_output(["nearwire", "lab", *words], text=True).strip()


def idle() -> float:
    rows = [line.split() for line in open("/proc/stat")]
    return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in {f"cpu{n}" for n in cpus}) / 100


class Option:
    def __init__(self, name: str, port: int) -> None:
        self.name = name
        self.slices: list[tuple[float, ...]] = []
        self.latencies = [0] * 256
        self.file = tempfile.NamedTemporaryFile(dir="/dev/shm")
        self.file.truncate(32768)
        self.board = memoryview(mmap.mmap(self.file.fileno(), 0)).cast("q")
        words = name.split(",")
        env = os.environ | dict(word.split("=") for word in words if "=" in word)
        command = os.environ["OLD"] if "old" in words else "nearwire"
        start = [command, "lab", "exec", *(["--plain"] if "tcp" in words else [])]
        program = [*args.program.split(), f"--address={address}:{port}"]
        self.pair: list[subprocess.Popen[bytes]] = []
        self.pair.append(subprocess.Popen([*start, "vm1", "--", *program, "--serve"], env=env))
        time.sleep(0.2)
        client = [*start, "vm0", "--", *program, f"--board={self.file.name}", "--seconds=9999"]
        self.pair.append(subprocess.Popen(client, env=env, stdout=subprocess.PIPE))
        assert self.pair[1].stdout is not None
        self.pair[1].stdout.readline()
        self.send(signal.SIGSTOP)

    def send(self, number: int) -> None:
        for process in self.pair:
            assert process.poll() is None, self.name
            process.send_signal(number)

    def read(self) -> tuple[float, float, float, list[int]]:
        own = sum(time.clock_gettime(~process.pid << 3 | 2) for process in self.pair)
        return time.monotonic(), own, idle(), self.board.tolist()

    def run(self) -> None:
        self.send(signal.SIGCONT)
        time.sleep(0.025)
        before = self.read()
        time.sleep(args.slice)
        after = self.read()
        self.send(signal.SIGSTOP)
        seconds, own, idled = (a - b for a, b in zip(after[:3], before[:3]))
        counts = [sum(after[3][n::256]) - sum(before[3][n::256]) for n in range(256)]
        self.latencies = [a + b for a, b in zip(self.latencies, counts)]
        requests = max(sum(counts), 1)
        host = max(own, seconds * len(cpus) - idled)
        self.slices.append((requests / own, requests / host, requests / seconds, host / seconds))

    def microseconds(self, share: float) -> float:
        below = list(itertools.accumulate(self.latencies))
        return math.exp2((bisect.bisect_left(below, share * below[-1]) + 0.5) / 8) / 1000


lab("up", "--hosts=2" if args.far else "--hosts=1", "--vms=1" if args.far else "--vms=2")
options: list[Option] = []
hogs = []
try:
    address = lab("addr", "vm1")
    for vm in "vm0", "vm1":
        lab("exec", "--plain", vm, "--", "sh", "-c", "echo reno > /proc/sys/net/ipv4/tcp_congestion_control")
    for number, name in enumerate(args.options):
        options.append(Option(name, 7000 + number))
    if args.hogs:
        hogs = [subprocess.Popen(["taskset", "-c", str(n), "sh", "-c", "while :; do :; done"]) for n in cpus]
    for _ in range(args.turns):
        for option in random.sample(options, len(options)):
            option.run()
    print(f"{args.program}{' hogs' * args.hogs}{' far' * args.far}: own, host, rate")
    for option in options:
        turns = list(zip(option.slices, options[0].slices))
        logs = [[math.log(a[n] / b[n]) for a, b in turns] for n in range(3)]
        ratios = " ".join(f"{math.exp(statistics.mean(each)):5.2f}" for each in logs)
        ratios += f" ±{100 * statistics.stdev(logs[0]) / len(turns) ** 0.5:.1f}%"
        rate, cores = (statistics.median(each[n] for each in option.slices) for n in (2, 3))
        p50, p99 = option.microseconds(0.5), option.microseconds(0.99)
        print(f"{option.name:26} {ratios} {rate:8.0f}/s {cores:4.1f} cores p50 {p50:5.0f} p99 {p99:6.0f}")
        if args.then:
            option.send(signal.SIGCONT)
            before = sum(option.board)
            pids = ",".join(str(process.pid) for process in option.pair)
            subprocess.run(args.then, shell=True, env=os.environ | {"PIDS": pids, "NAME": option.name})
            print("requests:", sum(option.board) - before, flush=True)
            option.send(signal.SIGSTOP)
finally:
    for hog in hogs:
        hog.kill()
    lab("down")
