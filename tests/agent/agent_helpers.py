"""Checked traffic between lab VMs, and an agent that runs outside any lab."""

import json
import os
import subprocess
from pathlib import Path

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
    """An agent in network and mount namespaces of its own, with an empty /run."""

    def __init__(self, folder, *args, program=NEARWIRE, env=None):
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

    def _beside(self, command):
        return ["nsenter", f"--target={self.process.pid}", "--net", "--mount", *map(str, command)]

    def run(self, *command, check=True):
        done = subprocess.run(self._beside(command), env=self.env, capture_output=True, text=True, timeout=60)
        assert not check or done.returncode == 0, done.stderr
        return done

    def start(self, *command, **options):
        self.processes.append(Process(self._beside(command), env=self.env, **options))
        return self.processes[-1]

    def cli(self, *args, check=True):
        return self.run(NEARWIRE, *args, check=check)

    def status(self):
        return json.loads(self.cli("status", "--json").stdout)["hosts"][0]
