"""A shop of Larkspur cells, placed at random on a lab's hosts. Run this file to measure what advice saves:

sudo PYTHONPATH=tests/support taskset -c 0-7 python3 tests/traffic/cells.py HOSTS VMS REQUESTS_A_SECOND SEED
"""

import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from harness import BUILD, Lab, raise_descriptor_limit, wait_until


class Shop:
    """Each cell has as many VMs as a host, and 5% of its calls go to other cells."""

    def __init__(self, lab, folder, rate, seed):
        self.lab, self.rules = lab, folder / "rules.toml"
        vms, size = list(lab.host_of), len(lab.host_of) // len(lab.hosts)
        random.Random(seed).shuffle(vms)
        self.rules.write_text(f"[[hosts]]\nvms = {size}\ncores = 100\n")
        topology = folder / "topology"
        topology.write_text("".join(f"{lab.addr(vm)} cell{index // size}\n" for index, vm in enumerate(vms)))
        options = [f"--topology={topology}", f"--seed={seed}", f"--connections={10 * size}", "--control"]
        command = [BUILD / "lib/nearwire/larkspur", *options, "--local-share=0.95", "--mix=typical"]
        self.services = [
            lab.start(vm, *command, f"--index={index}", stdin=subprocess.PIPE) for index, vm in enumerate(vms)
        ]
        self.lines = 0
        self._hear()
        self._tell(f"rate {rate / len(lab.hosts)}")

    def _tell(self, line):
        for service in self.services:
            os.write(service.stdin.fileno(), f"{line}\n".encode())

    def _hear(self):
        self.lines += 1
        wait_until(lambda: all(each.output().count("\n") >= self.lines for each in self.services), "all", 120)
        return [json.loads(service.output().splitlines()[self.lines - 1]) for service in self.services]

    def counts(self):
        """Since the last call. Larkspur ends at a wrong byte or a lost call."""
        self._tell("report")
        total = Counter()
        for report in self._hear():
            total.update({name: value for name, value in report.items() if isinstance(value, int)})
        return total

    def view(self, seconds):
        return json.loads(self.lab.cli("traffic", "--json", "--seconds", seconds).stdout)

    def advice(self, *options):
        done = self.lab.cli("advise", "--json", "--moves", 9999, "--rules", self.rules, *options)
        return json.loads(done.stdout)

    def carry_out(self, advice):
        for move in advice["moves"]:
            self.lab.migrate(move["vm"], move["to"])

    def check(self):
        counts = self.counts()
        assert counts["requests"] > 0 and counts["wrong"] == counts["failed_calls"] == 0, counts
        for service in self.services:
            service.assert_running()
        return counts


def busy_cores(seconds):
    def idle():
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in own) / os.sysconf("SC_CLK_TCK")

    before, began = idle(), time.monotonic()
    time.sleep(seconds)
    return len(os.sched_getaffinity(0)) - (idle() - before) / (time.monotonic() - began)


def measure(hosts, vms, rate, seed):
    raise_descriptor_limit()
    with Lab(hosts, vms) as lab, tempfile.TemporaryDirectory() as folder:
        shop = Shop(lab, Path(folder), rate, seed)
        time.sleep(5)
        before, advice = busy_cores(10), shop.advice()
        shop.carry_out(advice)
        time.sleep(5)
        shop.check()
        after, counts, view = busy_cores(10), shop.check(), shop.view(5)
    figures = {"moves": len(advice["moves"]), "cores_before": before, "saved": before - after}
    figures |= {key: advice[key] for key in ("local_share_before", "local_share_after")}
    print(json.dumps(figures | {"requests_a_second": counts["requests"] / 10, "after": view["totals"]}))


if __name__ == "__main__":
    measure(*map(int, sys.argv[1:]))
