"""The manual's upgrades from the last release, by package and from source, under a live systemd."""

import json
import os
import shutil
import subprocess

import pytest
from debian_system import build_package, make_debian
from harness import BUILD, sole_use_of, wait_until
from machine import NETWORK, Machine
from real_host import ASK, ECHO, run
from releases import RELEASE_0_5_0, build_of
from unread import HOLD_UNREAD, SEND_UNREAD

APT = "apt-get install --yes --allow-downgrades --no-install-recommends"
CHOICES = """
ip netns add away && nearwire vm add away --netns /run/netns/away --address 10.0.0.9 --tenant shop
nearwire vm depart away --to elsewhere
nearwire agent tcp --port 22 && nearwire agent budget 64MiB
"""
# Keeps both directions full until its standard input ends, and checks every byte of the echo and its length.
FLOOD = """
import random, select, socket, sys, threading, time
peer = socket.socket()
while peer.connect_ex((sys.argv[1], 7000)):
    time.sleep(0.05)
sent, expected, lengths = random.Random(1), random.Random(1), [0, 0]
def send():
    while not select.select([0], [], [], 0)[0]:
        peer.sendall(sent.randbytes(50000))
        lengths[0] += 50000
    peer.shutdown(socket.SHUT_WR)
threading.Thread(target=send, daemon=True).start()
while block := peer.recv(50000, socket.MSG_WAITALL):
    assert block == expected.randbytes(50000)
    lengths[1] += len(block)
    time.sleep(0.001)
assert lengths[0] == lengths[1] and select.select([0], [], [], 0)[0]
"""


def version_of(package):
    return run("dpkg-deb", "--field", package, "Version").stdout.strip()


def libraries_of(*packages):
    lists = [run("dpkg-deb", "--field", package, "Depends").stdout for package in packages]
    return {each.split()[0] for depends in lists for each in depends.split(",")}


def status_of(machine):
    return json.loads(machine.shell("nearwire status --json").stdout)["hosts"][0]


def stored_in(status):
    keys = "name", "state", "incarnation", "addresses", "tenant", "destination"
    return [[vm[key] for key in keys] for vm in status["vms"]], status["tcp_ports"], status["budget_bytes"]


def start_talk(machine, port, client=ASK):
    machine.start_in("db", ECHO.replace("7000", str(port)))
    return machine.start_in("web", client.replace("7000", str(port)), "10.0.0.2", stdin=subprocess.PIPE)


def paths_to(machine, port):
    listed = json.loads(machine.shell("nearwire ss --json").stdout)
    return [each["path"] for each in listed if each["remote"].endswith(f":{port}")]


def start_unread(machine):
    """Returns the reader and the writer, once "unread" lies in their ring."""
    program = HOLD_UNREAD + "input(); print(connection.recv(9))"
    reader = machine.start_in("db", program, "7009", stdin=subprocess.PIPE)
    wait_until(lambda: machine.shell("ip netns exec db ss -Htln sport = 7009").stdout, "the reader")
    writer = machine.start_in("web", SEND_UNREAD, "10.0.0.2", "7009", stdin=subprocess.PIPE)

    def ends():
        listed = json.loads(machine.shell("nearwire ss --json").stdout)
        return [each for each in listed if ":7009" in each["remote"]]

    wait_until(lambda: ends() and ends()[0]["shm_sent"] > 20, "the writer's ring")
    print(file=writer.stdin, flush=True)
    reader.wait_for_output("holding")
    return reader, writer


@pytest.mark.parametrize("way", ["package", "source"])
def test_an_upgrade_and_the_way_back_lose_nothing(way, package, folder):
    root, earlier = folder / "root", build_of(RELEASE_0_5_0)
    packages = {earlier: build_package(folder / "earlier", earlier), BUILD: package}
    libraries = libraries_of(*packages.values())
    make_debian(root, package)

    def install(build, *then):
        if way == "package":
            shutil.copy(packages[build], root / "nearwire.deb")
            machine.shell(f"{APT} --reinstall /nearwire.deb")
        else:
            with sole_use_of("install_manifest"):
                command = ["cmake", "--install", build, "--prefix", "/usr/local", "--strip"]
                run(*command, env=os.environ | {"DESTDIR": str(root)})
            machine.shell(f"systemctl daemon-reload; systemctl {' '.join(then)} nearwire")
        assert status_of(machine)["version"] == version_of(packages[build])

    def check_stored():
        now = status_of(machine)
        assert stored_in(now) == stored_in(before) and not now["drained"]
        assert now["totals"]["shm_bytes"] >= before["totals"]["shm_bytes"] > 0

    with Machine(root, "--system-call-filter=bpf") as machine:
        machine.shell(f"{APT} {' '.join(libraries)}")
        install(earlier, "enable", "--now")
        machine.shell(NETWORK + CHOICES)
        clients = [start_talk(machine, 7000), start_talk(machine, 7002, FLOOD)]
        machine.wait_for_ring_traffic()
        wait_until(lambda: paths_to(machine, 7002) == ["shm"], "the flood's rings")
        reader, writer = start_unread(machine)
        before = status_of(machine)

        if way == "package":
            run("dpkg-deb", "--control", package, root / "control")
            refused = machine.shell("! /control/preinst upgrade 0.4.0 2>&1")
            assert "Install 0.5.0 first" in refused.stdout

        if way == "source":
            machine.shell("nearwire agent drain")
        install(BUILD, "reload")
        if way == "source":
            machine.shell("nearwire agent undrain")
        check_stored()
        assert paths_to(machine, 7000) == paths_to(machine, 7002) == ["tcp"]
        machine.shell("nearwire doctor")
        clients.append(start_talk(machine, 7001))
        machine.wait_for_ring_traffic()
        print(file=reader.stdin, flush=True)
        assert reader.finish().split() == ["holding", "b'unread'"]
        writer.finish()

        # Until now the supervisor was the earlier release's.
        machine.shell("systemctl restart nearwire")
        check_stored()
        machine.wait_for_ring_traffic()

        supervisor = machine.unit("MainPID")
        install(earlier, "reload")
        assert machine.unit("MainPID") == supervisor
        check_stored()
        machine.shell("nearwire vm depart web")
        for client in clients:
            client.assert_running()
            client.finish()
