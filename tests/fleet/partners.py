"""Connections whose other end may crash, for the tests of crash detection."""

import json
import subprocess
import time
from pathlib import Path

from harness import PYTHON, wait_until

PARTNER = Path(__file__).with_name("partner.py")
PORT = 7000
PROMISE = 2.0


def serve(lab, vm):
    return lab.serve(vm, PORT, PYTHON, PARTNER, "serve", PORT)


def ends_on_rings(lab):
    rows = [line.split() for line in lab.cli("ss").stdout.splitlines()]
    return {(row[2], row[3]) for row in rows if row[4:5] == ["shm"]}


class Partner:
    def __init__(self, lab, vm, server, way="read", plain=False, ipv6=False, on_rings=False):
        self.way, self.plain = way, plain
        command = (PYTHON, PARTNER, way, lab.addr(server, ipv6) if server.startswith("vm") else server, PORT)
        earlier = ends_on_rings(lab) if on_rings else set()
        self.process = lab.start(vm, *command, plain=plain, stdin=subprocess.PIPE)
        self.process.wait_for_output("connected")
        if on_rings:
            wait_until(lambda: ends_on_rings(lab) - earlier, "the connection to be paired")
            lab.wait_for_ring_traffic()
        print(file=self.process.stdin, flush=True)
        self.process.wait_for_output("ready")

    def report(self):
        return json.loads(self.process.finish(timeout=20).splitlines()[-1])

    def assert_intact(self):
        assert self.report()["ending"] == "intact"

    def assert_failed(self, since):
        report = self.report()
        print(f"{self.way}: {report['ending']} after {report['at'] - since:.3f} s")
        assert report["ending"] in ["ECONNRESET", "EPIPE"] + ["ECONNABORTED"] * self.plain
        assert self.way == "write" or report["received"] == "last words"
        assert self.way == "idle" or report["at"] - since < PROMISE


def lose_resets(lab, vm):
    """A dead VM's host sends resets too. Without them, only this VM's own agent can give it an error."""
    rule = "type filter hook input priority 0; iifname eth0 tcp flags & rst == rst drop"
    lab.run(vm, "nft", f"table inet lossy {{ chain input {{ {rule}; }}; }}", plain=True)


def act(lab, *words):
    """Runs a lab command, and returns a time from just before it."""
    before = time.time()
    if words[0] == "crash":  # The command may wait long for the kernel's lock on links, while the VM lives.
        return max(before, json.loads(lab.cli("lab", *words, "--json").stdout)["at_ns"] / 1e9 - 0.05)
    lab.cli("lab", *words)
    return before


def fleets(lab):
    return [
        host["fleet"] for host in json.loads(lab.cli("status", "--json").stdout)["hosts"] if "fleet" in host
    ]
