"""A host that the lab did not make: an agent, and namespaces wired up by the standard CNI plugins."""

import json
import os
import secrets
import subprocess
from pathlib import Path

from harness import BUILD, PYTHON, Process, wait_until

STANDARD_PLUGINS = Path("/usr/lib/cni")
ECHO = """
import socket
peer = socket.create_server(("", 7000)).accept()[0]
while data := peer.recv(65536):
    peer.sendall(data)
"""
# Exchanges checked blocks until its standard input ends.
ASK = """
import os, select, socket, sys, time
peer = socket.socket()
while peer.connect_ex((sys.argv[1], 7000)):
    time.sleep(0.05)
while not select.select([0], [], [], 0.001)[0]:
    block = os.urandom(10000)
    peer.sendall(block)
    assert peer.recv(len(block), socket.MSG_WAITALL) == block
"""


def run(*argv, check=True, **options):
    done = subprocess.run(
        [str(word) for word in argv], capture_output=True, text=True, timeout=300, **options
    )
    assert not check or done.returncode == 0, f"{argv} failed:\n{done.stdout}\n{done.stderr}"
    return done


class RealHost:
    """A context manager. `prefix` is the installation to use."""

    def __init__(self, folder, prefix=BUILD):
        self.folder, self.prefix = Path(folder), prefix
        self.nearwire = prefix / "bin/nearwire"
        self.state = self.folder / "agent"
        self._name = f"nw{secrets.token_hex(4)}"
        self._namespaces = []
        self._processes = []

    def __enter__(self):
        self.host = self.netns("host")
        return self

    def __exit__(self, *_):
        for process in self._processes:
            process.kill_group()
            print(process.output()[-2000:])
        for netns in self._namespaces:
            run("ip", "netns", "delete", netns.name)

    def netns(self, name):
        run("ip", "netns", "add", f"{self._name}-{name}")
        self._namespaces.append(Path(f"/run/netns/{self._name}-{name}"))
        run("ip", "-n", self._namespaces[-1].name, "link", "set", "lo", "up")
        return self._namespaces[-1]

    def start(self, *argv, **options):
        self._processes.append(Process([str(word) for word in argv], **options))
        return self._processes[-1]

    def start_agent(self, **options):
        agent = self.start(
            "nsenter", f"--net={self.host}", self.nearwire, "agent", "--state-dir", self.state, **options
        )
        wait_until(lambda: self.ask("status", check=False).returncode == 0, "the agent")
        return agent

    def ask(self, *words, check=True):
        return run(self.nearwire, *words, "--state-dir", self.state, check=check)

    def status(self):
        return json.loads(self.ask("status", "--json").stdout)

    def plugin(self, command, netns, configuration, check=True, **variables):
        """Calls one plugin as a runtime would, and returns its answer."""
        folder = self.prefix / "lib/cni" if configuration["type"] == "nearwire" else STANDARD_PLUGINS
        names = {
            "COMMAND": command,
            "CONTAINERID": netns.name,
            "NETNS": netns,
            "IFNAME": "eth0",
            "PATH": folder,
        }
        done = run(
            *("nsenter", f"--net={self.host}", folder / configuration["type"]),
            input=json.dumps({"cniVersion": "1.0.0", "name": "shop"} | configuration),
            env=os.environ | {f"CNI_{name}": str(value) for name, value in (names | variables).items()},
            check=check,
        )
        return json.loads(done.stdout or "null")

    def chained(self, result=None, **options):
        return {"type": "nearwire", "stateDir": str(self.state), **options} | (
            {"prevResult": result} if result else {}
        )

    def bridge(self, netns):
        ranges = [[{"subnet": "10.22.0.0/24"}]]
        ipam = {"type": "host-local", "ranges": ranges, "dataDir": str(self.folder / "ipam")}
        return self.plugin(
            "ADD", netns, {"type": "bridge", "bridge": "shop0", "isGateway": True, "ipam": ipam}
        )

    def attach(self, name):
        """Makes a namespace, and runs the chain on it. Returns the namespace and its address."""
        netns = self.netns(name)
        result = self.bridge(netns)
        assert self.plugin("ADD", netns, self.chained(result, required=True)) == result
        return netns, result["ips"][0]["address"].split("/")[0]

    def talk(self, enter=lambda netns, command: ["nsenter", f"--net={netns}", *command]):
        """Starts a checked conversation between new namespaces. Returns the client and the server's netns."""
        (server, address), (client, _) = self.attach("server"), self.attach("client")
        python = [str(self.nearwire), "run", "--", PYTHON, "-c"]
        self.start(*enter(server, [*python, ECHO]))
        return self.start(*enter(client, [*python, ASK, address]), stdin=subprocess.PIPE), server

    def wait_for_ring_traffic(self):
        before = self.status()["totals"]["shm_bytes"]
        wait_until(lambda: self.status()["totals"]["shm_bytes"] > before + 1_000_000, "bytes on rings")
