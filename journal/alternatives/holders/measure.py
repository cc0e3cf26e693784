"""measure.py bgsave|cluster BUILD...: the figures of beside-an-idle-child.md and counting-references.md.

Each BUILD is a build folder, or tcp=FOLDER for plain TCP in that build's lab. They take alternating turns.
"""

import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

PEERS = Path(__file__).resolve().parents[3] / "tests/programs/peers"


class Lab:
    def __init__(self, build: str, stack: contextlib.ExitStack) -> None:
        self.program = build.removeprefix("tcp=") + "/bin/nearwire"
        self.path = ["--plain"] * build.startswith("tcp=")
        self.env = os.environ | {"NEARWIRE_LAB": "m" + os.urandom(4).hex()}
        self.folder = stack.enter_context(tempfile.TemporaryDirectory())
        self.cli("lab", "up", "--hosts", "1", "--vms", "2")
        stack.callback(self.cli, "lab", "down")
        self.address = self.cli("lab", "addr", "vm0").strip()
        root = subprocess.check_output(["findmnt", "-nfo", "TARGET", "-t", "cgroup2"], text=True).strip()
        own = self.cli("lab", "exec", "--plain", "vm0", "--", "grep", "^0::", "/proc/self/cgroup")
        self.group = Path(root + own.strip()[3:]).parent

    def cli(self, *words: str) -> str:
        return subprocess.check_output([self.program, *words], env=self.env, text=True)

    def run(self, vm: str, command: str) -> str:
        return self.cli("lab", "exec", *self.path, vm, "--", "sh", "-c", command)

    def start(self, vm: str, command: str) -> None:
        self.run(vm, f"{command} >/dev/null 2>&1 & sleep 1")

    def cpu_seconds(self) -> float:
        return int((self.group / "cpu.stat").read_text().split()[1]) / 1e6


def bgsave(lab: Lab) -> Callable[[], object]:
    def ask(words: str) -> str:
        return lab.cli("lab", "exec", "--plain", "vm0", "--", "redis-cli", *words.split())

    def count() -> int:
        return int(re.findall(r"total_commands_processed:(\d+)", ask("info stats"))[0])

    def rate(first_command: str) -> int:
        before, began = count(), time.monotonic()
        ask(first_command)
        time.sleep(1)
        return round((count() - before) / (time.monotonic() - began))

    def turn() -> object:
        lab.start("vm1", f"timeout 3.3 redis-benchmark -h {lab.address} -t get -n 2000000000")
        before, during = rate("ping"), rate("bgsave")
        assert "rdb_bgsave_in_progress:1" in ask("info")
        while "rdb_bgsave_in_progress:1" in ask("info"):
            time.sleep(0.05)
        return before, during, round(during / before, 2)

    lab.start("vm0", f"redis-server --protected-mode no --enable-debug-command yes --dir {lab.folder}")
    ask("debug populate 130")
    ask("config set rdb-key-save-delay 10000")
    return turn


def cluster(lab: Lab) -> Callable[[], object]:
    def turn() -> object:
        before = lab.cpu_seconds()
        load = os.environ.get("LOAD", "wrk -t1 -c32 -d2s")
        report = lab.run("vm1", f"{load} http://{lab.address}:7000/")
        requests = int(re.findall(r"(\d+) (?:requests in|succeeded)", report)[0])
        for_each_second = round(requests / (lab.cpu_seconds() - before))
        totals = json.loads(lab.cli("status", "--json"))["totals"]
        return requests, for_each_second, totals["shm_bytes"], totals["tcp_bytes"]

    lab.start("vm0", f"node {os.environ.get('SERVER', PEERS / 'http_cluster.js')} 7000")
    return turn


with contextlib.ExitStack() as labs:
    prepare = {"bgsave": bgsave, "cluster": cluster}[sys.argv[1]]
    turns = {build: prepare(Lab(build, labs)) for build in sys.argv[2:]}
    for _ in range(int(os.environ.get("TURNS", 4))):
        for name, take_turn in turns.items():
            print(name, take_turn(), flush=True)
