"""Checked traffic between lab VMs, and an agent that runs outside any lab."""

import contextlib
import json
import os
import subprocess
from pathlib import Path

from cgroups import cgroup_with_tickets
from harness import NEARWIRE, PYTHON, Process, wait_until

ECHO_PEER = Path(__file__).with_name("echo_peer.py")
PORT = 7000


def connections(where, *vms):
    return json.loads(where.cli("ss", "--json", *vms).stdout)


def host0(lab):
    return json.loads(lab.cli("status", "--json").stdout)["hosts"][0]


def channels_of(pid):
    """The names of the channels that the process maps."""
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    return {line.split()[5] for line in lines if "nearwire-channel" in line}


def wait_for_path(where, vm, path, reason=""):
    """Waits until the VM's one connection is on `path` and carries bytes there, and returns it."""

    def current():
        found = [each for each in connections(where, vm) if each["pid"]]
        return len(found) == 1 and found[0]["path"] == path and reason in found[0]["reason"] and found[0]

    before = wait_until(current, f"{vm} to be on {path} {reason}")[f"{path}_sent"]
    return wait_until(lambda: (now := current()) and now[f"{path}_sent"] > before and now, f"bytes on {path}")


def start_echo(lab, client="vm0", server="vm1", address=None, port=PORT):
    """Returns the client, whose `finish` fails if any byte was wrong."""
    lab.start(server, PYTHON, ECHO_PEER, PORT).wait_for_output("listening")
    return lab.start(client, PYTHON, ECHO_PEER, port, address or lab.addr(server), stdin=subprocess.PIPE)


class LoneAgent:
    """An agent in network and mount namespaces of its own, with an empty /run.

    With `tickets`, the sockets of the programs that it starts have tickets, as on a host with the package.
    """

    def __init__(self, folder, *args, program=NEARWIRE, env=None, tickets=False):
        self.cgroups = contextlib.ExitStack()
        self.group = self.cgroups.enter_context(cgroup_with_tickets()) if tickets else None
        self.env = os.environ | {"NEARWIRE_STATE_DIR": str(folder / "state")} | (env or {})
        self.processes = []
        prepare = 'mount -t tmpfs run /run && ip link set lo up && exec "$@"'
        argv = ["unshare", "--net", "--mount", "sh", "-c", prepare, "sh", program, "agent", *args]
        self.process = Process([str(word) for word in argv], env=self.env)

    def __enter__(self):
        self.process.wait_for_output("agent_ready")
        return self

    def __exit__(self, *_):
        for process in [*self.processes, self.process]:
            process.kill_group()
            print(process.output())
        self.cgroups.close()

    def _beside(self, command):
        return ["nsenter", f"--target={self.process.pid}", "--net", "--mount", *map(str, command)]

    def run(self, *command, check=True):
        done = subprocess.run(self._beside(command), env=self.env, capture_output=True, text=True, timeout=60)
        assert not check or done.returncode == 0, done.stderr
        return done

    def start(self, *command, **options):
        joining = ["sh", "-ec", f'echo 0 >{self.group}/cgroup.procs; exec "$@"', "sh"] if self.group else []
        self.processes.append(Process(joining + self._beside(command), env=self.env, **options))
        return self.processes[-1]

    def cli(self, *args, check=True):
        return self.run(NEARWIRE, *args, check=check)

    def status(self):
        return json.loads(self.cli("status", "--json").stdout)["hosts"][0]


def route_to(agent, name, number):
    """Makes a namespace at 10.0.NUMBER.2, for which the agent's own is the router. Returns its addresses."""
    script = f"""set -e
        sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0
        ip netns add {name}
        ip link add name {name} up type veth peer eth0 netns {name}
        ip address add 10.0.{number}.1/24 dev {name}
        ip address add fd00:{number}::1/64 dev {name} nodad
        ip -n {name} link set eth0 up
        ip -n {name} address add 10.0.{number}.2/24 dev eth0
        ip -n {name} address add fd00:{number}::2/64 dev eth0 nodad
        ip -n {name} route add default via 10.0.{number}.1
        ip -n {name} route add default via fd00:{number}::1"""
    agent.run("sh", "-c", script)
    return [f"10.0.{number}.2", f"fd00:{number}::2"]


def register(agent, name, addresses, *more):
    agent.cli("vm", "add", name, "--netns", f"/run/netns/{name}", "--address", *addresses, *more)


def two_vms(agent):
    for number, name in enumerate(["a", "b"], 1):
        register(agent, name, route_to(agent, name, number))
