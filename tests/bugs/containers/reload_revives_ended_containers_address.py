#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container ends while its sidecar runs on, and its address goes to a VM on another host. A reload of the first host's
agent registers the ended container again, and then reports its death. So the living VM counts as dead. When it does
crash, its partner gets no error. With the argument `pause`, the VM is paused during the reload, and is reset.

`control` leaves the reload out.
"""

import sys
import time
from pathlib import Path

from scenarios import like_docker
from rig.box import CONTROL, NEARWIRE, PYTHON, Process, main, run, until
from scenarios.traffic import ECHO

HOSTS = """
ip netns add host2; ip link add uplink up type veth peer uplink netns host2; ip address add 10.8.0.1/24 dev uplink
ip -n host2 address add 10.8.0.2/24 dev uplink; ip -n host2 link set uplink up; ip -n host2 link set lo up
umask 077; head -c 32 /dev/urandom > /etc/nearwire/fleet.key
"""
WAIT = """
import socket
peer = socket.create_connection(("10.9.0.2", 7000))
peer.send(b"x"), peer.recv(1)
print("connected")
try:
    print("ended:", peer.recv(1))
except OSError as error:
    print("ended:", error)
"""


def add(name, address, *more):
    run("ip", "netns", "add", name)
    like_docker.plug(name, f"/run/netns/{name}", address)
    run(NEARWIRE, "vm", "add", name, "--netns", f"/run/netns/{name}", "--tenant=shop", *more)


def connect():
    return Process("ip", "netns", "exec", "partner", NEARWIRE, "run", "--", *PYTHON, WAIT).expect("connected")


def case(host):
    run("sh", "-ec", HOSTS + like_docker.SWITCH)
    Path("/etc/nearwire/agent.toml").write_text('[fleet]\nlisten = "10.8.0.1:7946"\npeers = ["10.8.0.2"]\n')
    host.start_agent()
    second = ["--state-dir=/run/host2", "--set=fleet.listen=10.8.0.2:7946", "--set=fleet.peers=10.8.0.1"]
    Process("nsenter", "--net=/run/netns/host2", NEARWIRE, "agent", *second).expect("agent_ready")
    pid = like_docker.start(host, "db", ["sleep", "600"], address="10.9.0.2")
    like_docker.start(host, "sidecar", ["sleep", "600"], beside=pid)
    like_docker.stop("db")
    until(lambda: not host.vms(), "the container's end")

    hypervisor = Process("sleep", "600")
    add("next", "10.9.0.2", f"--pid={hypervisor.pid}", second[0])
    add("partner", "10.9.0.1")
    Process("ip", "netns", "exec", "next", *PYTHON, ECHO).expect("listening")
    time.sleep(2)
    if "pause" in sys.argv:
        partner = connect()
        run("ip", "-n", "switch", "link", "set", "next", "nomaster")
    CONTROL or run(NEARWIRE, "agent", "reload")
    time.sleep(4)
    if "pause" in sys.argv:
        print("expected: connected\ncame:    ", partner.output().splitlines()[-1])
        return "ended" not in partner.output()

    partner = connect()
    time.sleep(1)
    run("ip", "-n", "switch", "link", "set", "next", "down")
    hypervisor.kill()
    ended = until(lambda: "ended" in partner.output(), "", 6, fatal=False)
    print("expected: a reset\ncame:    ", partner.output().splitlines()[-1] if ended else "nothing in 6 s")
    return bool(ended)


main(case)
