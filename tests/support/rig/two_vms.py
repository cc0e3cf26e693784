"""An agent and two VMs, with waits that are long enough for the emulator."""

import atexit
import os
import select
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from rig.agent import Agent
from rig.commands import NEARWIRE
from rig.verdict import BUG_SHOWS, CONTROL, call_witness

PYTHON = ["/usr/bin/python3", "-S", "-B", "-u", "-c"]
A, B = "10.77.0.1", "10.77.0.2"


def verdict(right):
    call_witness()
    print("RIGHT" if right else "WRONG", flush=True)
    sys.exit(0 if right else BUG_SHOWS)


def sh(command, check=True):
    return subprocess.run(command, shell=True, check=check, stdout=subprocess.PIPE, text=True).stdout.strip()


def within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


class Host(Agent):
    """An agent with default settings, and the VMs "a" and "b", joined by a veth pair."""

    def __init__(self):
        self.folder = Path(tempfile.mkdtemp())
        self.folder.chmod(0o777)
        self.ns = {vm: f"{vm}{os.getpid()}" for vm in "ab"}
        self.children = []
        atexit.register(self.close)
        os.environ.pop("NEARWIRE_LAB", None)
        self.state = os.environ["NEARWIRE_STATE_DIR"] = f"{self.folder}/state"
        a, b = self.ns.values()
        sh(f"ip netns add {a}; ip netns add {b}; ip link add eth0 netns {a} type veth peer eth0 netns {b}")
        self.log = self.folder / "log"
        self.agent = subprocess.Popen([NEARWIRE, "agent"], stderr=self.log.open("w"))
        assert within(30, self.is_listening), self.log.read_text()
        for vm, address in ("a", A), ("b", B):
            sh(
                f"printf 'link set lo up\\naddr add {address}/24 dev eth0\\nlink set eth0 up\\n' | ip -n {self.ns[vm]} -b -"
            )
            self.nearwire(f"vm add {vm} --netns /run/netns/{self.ns[vm]}")

    def nearwire(self, words, check=True):
        return sh(f"{NEARWIRE} {words}", check)

    def inside(self, vm, command, check=True):
        return sh(f"nsenter --net=/run/netns/{self.ns[vm]} {command}", check)

    def start(self, vm, *command, plain=False, **options):
        words = [
            "nsenter",
            f"--net=/run/netns/{self.ns[vm]}",
            *([] if plain else [NEARWIRE, "run", "--"]),
            *map(str, command),
        ]
        self.children.append(
            subprocess.Popen(
                words,
                **{"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1} | options,
            )
        )
        return self.children[-1]

    def warnings(self):
        return [line for line in self.log.read_text().splitlines() if '"info"' not in line]

    def close(self):
        for child in self.children:
            child.kill(), child.wait()
        if hasattr(self, "agent"):
            self.agent.terminate(), self.agent.wait()
        sh("; ".join(f"ip netns del {name}" for name in self.ns.values()), False)
        shutil.rmtree(self.folder, ignore_errors=True)


def line(process, seconds=60):
    """The next line that it prints."""
    said = b""
    while not said.endswith(b"\n"):
        if not select.select([process.stdout], [], [], seconds)[0]:
            return "(nothing)"
        if not (byte := os.read(process.stdout.fileno(), 1)):
            return f"(ended with status {process.wait()})"
        said += byte
    return said.decode().strip()


def tell(process, text=""):
    print(text, file=process.stdin, flush=True)
