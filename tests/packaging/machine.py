"""A live systemd, which is PID 1 of a container with a minimal Debian in it."""

import json
import os
import secrets
import signal
from pathlib import Path

from harness import PYTHON, Process, kill_listed, wait_until
from real_host import run

NETWORK = """
ip netns add web && ip netns add db && ip link add eth0 netns web type veth peer eth0 netns db
for vm in web:10.0.0.1 db:10.0.0.2; do
  ip -n ${vm%:*} address add ${vm#*:}/24 dev eth0 && ip -n ${vm%:*} link set eth0 up
  nearwire vm add ${vm%:*} --netns /run/netns/${vm%:*} --address ${vm#*:}
done
"""


def hierarchies():
    """The cgroup mounts in which systemd keeps track of processes."""
    mounts = [line.split() for line in Path("/proc/self/mounts").read_text(errors="replace").splitlines()]
    return [Path(mount[1]) for mount in mounts if mount[2] == "cgroup2" or "name=systemd" in mount[3]]


class Machine:
    """A context manager. `more_options` are for systemd-nspawn."""

    def __init__(self, root, *more_options):
        name = f"nearwire-systemd-{secrets.token_hex(4)}"
        self._visitors = []
        self._cgroups = [mount / name for mount in hierarchies()]
        for cgroup in self._cgroups:
            cgroup.mkdir()
        options = [f"--directory={root}", "--private-network", "--register=no", "--keep-unit"]
        options += ["--link-journal=no", f"--machine={name}", *more_options]
        self.container = Process(["systemd-nspawn", *options, "--boot"], preexec_fn=self._join_cgroups)

    def _join_cgroups(self):
        for cgroup in self._cgroups:
            (cgroup / "cgroup.procs").write_text("0")

    def __enter__(self):
        try:
            self.container.wait_for_output("Multi-User System", timeout=120)
        except BaseException:
            self.__exit__()
            raise
        pid = self.container.pid
        [self._init] = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return self

    def __exit__(self, *_):
        # The shutdown would wait for these programs, whose parents are outside.
        for visitor in self._visitors:
            if visitor.poll() is None:
                kill_listed(Path(f"/proc/{visitor.pid}/task/{visitor.pid}/children").read_text().split())
            visitor.wait()
        self.container.send_signal(signal.SIGTERM)
        try:
            self.container.wait(120)
        finally:
            self.container.kill_group()
            for cgroup in self._cgroups:
                for folder, _, _ in os.walk(cgroup, topdown=False):
                    os.rmdir(folder)

    def inside(self, *command):
        clean = ["env", "-i", "PATH=/usr/local/bin:/usr/sbin:/usr/bin"]
        return ["nsenter", f"--target={self._init}", "--all", *clean, *command]

    def from_outside(self, path):
        return f"/proc/{self._init}/root{path}"

    def shell(self, script, check=True):
        return run(*self.inside("sh", "-ec", script), check=check)

    def unit(self, name):
        return self.shell(f"systemctl show --value --property={name} nearwire").stdout.strip()

    def start_in(self, vm, *arguments, **options):
        command = ["ip", "netns", "exec", vm, "nearwire", "run", "--", PYTHON, "-c", *arguments]
        self._visitors.append(Process(self.inside(*command), **options))
        return self._visitors[-1]

    def wait_for_ring_traffic(self):
        def on_rings():
            return json.loads(self.shell("nearwire status --json").stdout)["totals"]["shm_bytes"]

        wait_until(lambda: self.unit("ActiveState") == "active", "the unit")
        before = on_rings()
        wait_until(lambda: on_rings() > before + 1_000_000, "bytes on rings")
