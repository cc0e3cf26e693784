"""What a script can do with a running agent, wherever it has started it."""

import json
import os
import signal
import socket
from pathlib import Path

from rig.commands import NEARWIRE, run


class Agent:
    """A subclass sets `state` to the state folder, and `agent` to the supervisor's process."""

    command = NEARWIRE

    def ask(self, *words, **options):
        """Runs a `nearwire` command against this agent, and returns the CompletedProcess."""
        return run(self.command, *words, "--state-dir", self.state, **options)

    def call(self, command, **fields):
        """Sends a command as JSON, and returns its result."""
        with socket.socket(socket.AF_UNIX) as agent:
            agent.connect(f"{self.state}/control.sock")
            agent.sendall(json.dumps({"version": 1, "command": command} | fields).encode() + b"\n")
            return json.loads(agent.makefile().readline())["result"]

    def is_listening(self):
        return os.path.exists(f"{self.state}/control.sock")

    def status(self):
        return json.loads(self.ask("status", "--json").stdout)["hosts"][0]

    def vms(self):
        return {vm["name"]: vm for vm in self.status()["vms"]}

    def ring_bytes(self):
        return self.status()["totals"]["shm_bytes"]

    def worker(self):
        return int(Path(f"/proc/{self.agent.pid}/task/{self.agent.pid}/children").read_text().split()[-1])

    def signal(self, number):
        """Sends it to the supervisor and the worker. The supervisor never runs beside a stopped worker."""
        for pid in [self.agent.pid, self.worker()][:: 1 if number == signal.SIGSTOP else -1]:
            os.kill(pid, number)
