"""A fresh Debian goes from the package to two unchanged containers on rings, by the manual's own commands."""

import re
import shutil
from pathlib import Path

from debian_system import make_debian
from harness import wait_until
from images import write_image
from real_host import run
from test_systemd import Machine

MANUAL = Path(__file__).parents[2] / "docs/containers.md"
# Stands in for the image of that name, which would need a registry.
REDIS = "docker.io/library/redis:latest"
# A test may not be allowed to raise its limits, and has no controllers to give to a nested systemd.
SETTINGS = """
[containers]
default_ulimits = ["nofile=1024:4096", "nproc=4096:4096"]
cgroups = "disabled"
[engine]
runtime_supports_nocgroup = ["nearwire-crun"]
"""


def write_redis_image(folder):
    programs = [shutil.which(name) for name in ("redis-server", "redis-benchmark")]
    libraries = set(re.findall(r"(/\S+) \(0x", run("ldd", *programs).stdout))
    run("tar", "--dereference", "-cf", folder / "layer.tar", *programs, *libraries)
    settings = {"Cmd": ["redis-server", "--protected-mode", "no"], "Env": ["PATH=/usr/bin"]}
    return write_image(folder / "redis.tar", REDIS, (folder / "layer.tar").read_bytes(), settings)


def test_three_commands(package, folder):
    commands = re.search(r"```sh\n(.*?)```", MANUAL.read_text(), re.DOTALL)[1].splitlines()
    assert len(commands) == 3
    root = folder / "root"
    make_debian(root, package, "podman", "iptables")
    (root / "nearwire.deb").rename(root / package.name)
    shutil.copy(write_redis_image(folder), root)
    (root / "etc/apt/apt.conf.d/quiet").write_text('APT::Get::Assume-Yes "1";APT::Install-Recommends "0";')
    with Machine(root, "--capability=all", "--system-call-filter=@keyring bpf") as machine:
        install, *containers = [command.removeprefix("sudo ") for command in commands]
        machine.shell(install)
        (root / "etc/containers/containers.conf").write_text(SETTINGS)
        machine.shell("podman load --input /redis.tar")
        for command in containers:
            machine.shell(command)
        wait_until(lambda: machine.shell("nearwire ss db client").stdout.count(" shm ") == 100, "100 ends")
        machine.wait_for_ring_traffic()
        print(machine.shell("nearwire status; nearwire vm list").stdout)
        # The client would end by itself without its server, in the middle of its removal.
        machine.shell("podman rm --force --time 0 client; podman rm --force --time 0 db")
