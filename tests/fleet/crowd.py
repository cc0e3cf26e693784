"""A lab's first host in a fleet of any size, whose other hosts are crowd.cpp's."""

import ipaddress
import json
import subprocess
import threading
from pathlib import Path

from harness import BUILD, Process

PROGRAM = BUILD / "tests/bin/fleet_crowd"


class Crowd:
    """It has a namespace of its own on the lab's network."""

    def __init__(self, lab, hosts, vms):
        self.lab, self.telling = lab, threading.Lock()
        folder = Path("/run/nearwire/labs", lab.name)
        command = [PROGRAM, folder / "fleet.key", "10.2.0.1:7946", str(hosts), str(vms)]
        wait_for_network = ["sh", "-c", 'echo apart; read -r _; exec "$@"', "-"]
        self.process = Process(["unshare", "--net", *wait_for_network, *command], stdin=subprocess.PIPE)
        self.process.wait_for_output("apart")
        self.netns, self.told = f"/proc/{self.process.pid}/ns/net", 0
        ip(folder / "netns/fabric", f"link add crowd type veth peer eth0 netns {self.process.pid}")
        ip(folder / "netns/fabric", "link set crowd master br-host0 up")
        ip(self.netns, "link set lo up", "link set eth0 up")
        ip(self.netns, "address add 10.2.200.1/16 dev eth0", "address add 10.1.200.1/16 dev eth0")
        ip(self.netns, "route add local 10.3.0.0/16 dev lo", "route add local 10.64.0.0/10 dev lo")
        ip(folder / "netns/host0", "route add 10.3.0.0/16 via 10.2.200.1")
        ip(folder / "netns/vm0", "route add 10.64.0.0/10 via 10.1.200.1")
        print(file=self.process.stdin, flush=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill_group()

    def tell(self, line):
        with self.telling:
            self.told += 1
            print(line, file=self.process.stdin, flush=True)

    def await_agent(self):
        self.tell("sync")
        self.process.wait_for_output("heard\n" * self.told, 60)

    def start(self, *command, **options):
        return Process(["nsenter", f"--net={self.netns}", *map(str, command)], **options)

    def crash(self, vm):
        ip(self.netns, f"route add blackhole {address_of(vm)} table local")
        self.tell(f"end {vm}")

    def ask(self, *words):
        """Runs a command for the real agent."""
        return self.lab.cli(*words, "--state-dir", self.lab.state_folder("host0")).stdout

    def status(self):
        return json.loads(self.ask("status", "--json"))["hosts"][0]


def address_of(vm):
    return str(ipaddress.ip_address("10.64.0.1") + vm)


def ip(netns, *lines):
    command = ["nsenter", f"--net={netns}", "ip", "-batch", "-"]
    subprocess.run(command, input="\n".join(lines), text=True, check=True)
