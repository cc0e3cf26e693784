"""A host for container runtimes, with namespaces, cgroups and folders of its own."""

import json
import os
import secrets
import subprocess
from pathlib import Path

from harness import BUILD, NEARWIRE, Process, wait_until

RUNTIME = BUILD / "bin/nearwire-runc"
PATH = "PATH=/opt/bin:/usr/sbin:/usr/bin"
PATIENCE = 300  # seconds, which are enough under emulation on a shared core
# What runtimes write under /etc, /var and /opt lands in `folder`, and what they write elsewhere in memory.
PREPARE = """
for top in etc var opt; do
  mkdir -p "$0/changes/$top" "$0/work/$top"
  mount -t overlay -o "lowerdir=/$top,upperdir=$0/changes/$top,workdir=$0/work/$top" overlay /$top
done
for empty in /run /dev/shm; do mount -t tmpfs -o mode=755 tmpfs $empty; done
for store in containers containerd kubelet; do
  mkdir -p "$0/$store" /var/lib/$store; mount --bind "$0/$store" /var/lib/$store
done
mkdir -p /etc/cni/net.d /etc/nearwire; rm -f /etc/cni/net.d/* /etc/nearwire/*
# An agent of this machine's may have left tenants and an opt-out there.
rm -rf /var/lib/nearwire
mount --make-rshared /
ip link set lo up
echo ready
sleep infinity & wait
"""


def cgroup_mounts():
    mounts = [line.split() for line in Path("/proc/self/mounts").read_text(errors="replace").splitlines()]
    return [Path(mount[1]) for mount in mounts if mount[2] in ("cgroup", "cgroup2")]


class ContainerHost:
    """A context manager. Every process in it ends with it. Containers belong under the cgroup `cgroup`."""

    def __init__(self, folder):
        self.folder = folder
        self.cgroup = f"/nearwire-containers-{secrets.token_hex(4)}"
        self._processes = []

    def __enter__(self):
        isolate = ["unshare", "--net", "--mount", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc"]
        self._holder = Process([*isolate, "sh", "-ec", PREPARE, str(self.folder)])
        self._holder.wait_for_output("ready", PATIENCE)
        [self._init] = Path(f"/proc/{self._holder.pid}/task/{self._holder.pid}/children").read_text().split()
        return self

    def __exit__(self, *_):
        self._holder.kill_group()
        for process in self._processes:
            process.kill_group()
            print(f"--- {' '.join(process.args[8:])[:200]}\n{process.output()[-3000:]}")
        wait_until(self._remove_cgroups, "the containers' cgroups to empty", PATIENCE)

    def make_cgroup(self):
        for mount in cgroup_mounts():
            own = Path(f"{mount}{self.cgroup}")
            own.mkdir(exist_ok=True)
            # In the first version of cgroups, a new one has no CPUs and no memory.
            for limit in "cpuset.cpus", "cpuset.mems":
                if (mount / limit).exists():
                    (own / limit).write_text((mount / limit).read_text())

    def cgroup2(self):
        """The folder for tickets, so that no test attaches to the machine's own cgroup."""
        [mount] = [each for each in cgroup_mounts() if (each / "cgroup.controllers").exists()]
        return f"{mount}{self.cgroup}"

    def _remove_cgroups(self):
        try:
            for mount in cgroup_mounts():
                for folder, _, _ in os.walk(f"{mount}{self.cgroup}", topdown=False):
                    os.rmdir(folder)
        except OSError:
            return False
        return True

    def _inside(self, command):
        enter = ["nsenter", f"--target={self._init}", "--net", "--mount", "--uts", "--pid", "env", "-i"]
        return [*enter, PATH, *map(str, command)]

    def run(self, *command, check=True, timeout=PATIENCE, **options):
        if "input" not in options:
            options["stdin"] = subprocess.DEVNULL
        argv = self._inside(command)
        done = subprocess.run(argv, capture_output=True, text=True, timeout=timeout, **options)
        assert not check or done.returncode == 0, f"{command} failed:\n{done.stdout}\n{done.stderr}"
        return done

    def start(self, *command, **options):
        self._processes.append(Process(self._inside(command), **options))
        return self._processes[-1]

    def link_to(self, other, name):
        """Joins two hosts by a link, which has that name in each."""
        ends = [name, "netns", self._init, "type", "veth", "peer", name, "netns", other._init]
        subprocess.run(["ip", "link", "add", *ends], check=True)

    def write(self, path, text):
        self.run("install", "-D", "-m", "644", "/dev/fd/0", path, input=text)

    def start_agent(self):
        self.make_cgroup()
        agent = self.start(NEARWIRE, "agent", f"--set=cgroup={self.cgroup2()}")
        agent.wait_for_output("agent_ready", PATIENCE)
        return agent

    def ask(self, *words):
        return json.loads(self.run(NEARWIRE, *words, "--json").stdout)

    def vms(self):
        """The registered VMs' first addresses, by name."""
        return {vm["name"]: vm["addresses"][0] for vm in self.ask("vm", "list")}

    def ring_bytes(self, vm):
        return self.ask("status")["vms"].get(vm, {}).get("shm_bytes", 0)

    def expect_rings(self, *vms, timeout=30):
        """Waits until each VM has sent another megabyte on rings."""
        for vm, before in [(vm, self.ring_bytes(vm)) for vm in vms]:
            try:
                wait_until(lambda: self.ring_bytes(vm) > before + 10**6, f"{vm} to use rings", timeout)
            except AssertionError:
                print(self.run(NEARWIRE, "ss").stdout)
                raise
