"""The README's commands take a fresh Debian to two containers on rings, and the manual explains a third."""

import re
import shutil
from pathlib import Path

from debian_system import make_debian
from harness import wait_until
from images import write_image
from machine import Machine
from real_host import run

SOURCE = Path(__file__).parents[2]
# Stands in for the image of that name, which would need a registry.
REDIS = "docker.io/library/redis:latest"
# A test may not be allowed to raise its limits, and has no controllers to give to a nested systemd.
SETTINGS = """
[containers]
default_ulimits = ["nofile=1024:4096", "nproc=4096:4096"]
cgroups = "disabled"
[engine]
runtime_supports_nocgroup = ["nearwire-crun", "crun"]
"""


def write_redis_image(folder):
    programs = [shutil.which(name) for name in ("redis-server", "redis-benchmark")]
    libraries = set(re.findall(r"(/\S+) \(0x", run("ldd", *programs).stdout))
    run("tar", "--dereference", "-cf", folder / "layer.tar", *programs, *libraries)
    settings = {"Cmd": ["redis-server", "--protected-mode", "no"], "Env": ["PATH=/usr/bin"]}
    return write_image(folder / "redis.tar", REDIS, (folder / "layer.tar").read_bytes(), settings)


def check_third_container(machine, client_command):
    """It is a second client, started without Nearwire's runtime."""
    plain = client_command.replace("--runtime /usr/bin/nearwire-crun ", "")
    machine.shell(plain.replace("--name client", "--name third"))
    reason = "peer is on another host, or is not registered"
    assert f"| {reason} |" in (SOURCE / "docs/reasons.md").read_text()
    wait_until(lambda: machine.shell("nearwire ss db").stdout.count(reason) == 50, "its 50 connections")
    assert "third" not in machine.shell("nearwire vm list").stdout
    assert "needs the runtime" in machine.shell("nearwire ss third", check=False).stderr


def check_removal(machine):
    """The engine goes on calling the runtime that it made its containers with."""
    ask = "podman exec db redis-benchmark -q -n 10 -t get"
    for verb in "remove", "purge":
        machine.shell(f"apt-get {verb} nearwire; ! command -v nearwire")
        assert machine.shell(ask).stderr == ""
        machine.shell("podman stop --time 0 db; podman start db; podman restart --time 0 db")
        wait_until(lambda: "GET" in machine.shell(ask, check=False).stdout, "Redis to listen again")
    assert "nearwire" not in machine.shell("podman logs db 2>&1").stdout


def test_the_readmes_first_commands(package, folder):
    commands = re.search(r"```sh\n(.*?)```", (SOURCE / "README.md").read_text(), re.DOTALL)[1].splitlines()
    build, install, server, client, status = [command.removeprefix("sudo ") for command in commands]
    assert build == "make deb"  # which `package` stands in for
    root = folder / "root"
    make_debian(root, package)
    (root / "build").mkdir()
    (root / "nearwire.deb").rename(root / "build" / package.name)
    shutil.copy(write_redis_image(folder), root)
    (root / "etc/apt/apt.conf.d/quiet").write_text('APT::Get::Assume-Yes "1";APT::Install-Recommends "0";')
    with Machine(root, "--capability=all", "--system-call-filter=@keyring bpf") as machine:
        machine.shell(install)
        (root / "etc/containers/containers.conf").write_text(SETTINGS)
        machine.shell("podman load --input /redis.tar")
        machine.shell(server)
        wait_until(lambda: "Ready to accept" in machine.shell("podman logs db").stdout, "Redis to listen")
        machine.shell(client)
        wait_until(lambda: machine.shell("nearwire ss db client").stdout.count(" shm ") == 100, "100 ends")
        machine.wait_for_ring_traffic()
        print(machine.shell(status).stdout)
        check_third_container(machine, client)
        check_removal(machine)
        # A client would end by itself without its server, in the middle of its removal.
        machine.shell("podman rm --force --time 0 third client; podman rm --force --time 0 db")
