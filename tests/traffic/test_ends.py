"""`nearwire traffic` finds the two ends of a connection behind a firewall, and what their VMs use."""

import json
import subprocess
from pathlib import Path

import pytest
import talk
from harness import PYTHON, wait_until

TALK = (PYTHON, Path(talk.__file__))
ROUTER = "192.0.2.1"
SERVE_ONE = """
import socket
with socket.create_server(("", 7000)) as listener:
    peer = listener.accept()[0]
while data := peer.recv(65536):
    peer.sendall(data)
"""
WORKERS = """
import mmap, os, signal
shared, private = mmap.mmap(-1, 32 << 20), bytearray(b"x") * (32 << 20)
for _ in range(20):
    if os.fork() == 0:
        shared[::4096], os.write(1, b"."), signal.pause()
signal.pause()
"""
GO = """package main
import "time"
func main() { println("going"); time.Sleep(time.Hour) }
"""


def netns_of(lab, name):
    return lab.state_folder("host0").parents[1] / "netns" / name


def inside(lab, name, script):
    command = ["nsenter", f"--net={netns_of(lab, name)}", "sh", "-ec", script]
    return subprocess.check_output(command, text=True)


def translate(lab, name, hook, rule):
    chain = f"chain {hook} {{ type nat hook {hook} priority -100; {rule}; }}"
    inside(lab, name, f"nft 'table ip test {{ {chain}; }}'")


def call(lab, client, address):
    caller = lab.start(client, *TALK, "pace", address, 1000, 200, stdin=subprocess.PIPE, plain=True)
    caller.wait_for_output("going")


def view_of(lab):
    return json.loads(lab.cli("traffic", "--json", "--seconds", 1).stdout)


def flows_of(lab):
    flows = wait_until(
        lambda: [each for each in view_of(lab)["flows"] if each["bytes_per_second"]], "traffic", 60
    )
    return {(each["client"], each["server"], each["port"]): each for each in flows if each["port"]}


def listen_at(lab, vm, port):
    code = f"import sys; sys.path[0] = '{TALK[1].parent}'; import talk; talk.PORT = {port}; talk.serve()"
    lab.serve(vm, port, PYTHON, "-Bc", code, plain=True)


def test_redirection_to_a_sidecar_leaves_one_pair_in_each_direction(make_lab):
    lab = make_lab(1, 2)
    translate(lab, "vm1", "prerouting", "tcp dport 7000 redirect to 15006")
    translate(lab, "vm1", "output", "ip daddr 192.0.2.1 tcp dport 7000 redirect to 15001")
    inside(lab, "vm1", "ip route add 192.0.2.1 dev lo")
    listen_at(lab, "vm1", 15006), listen_at(lab, "vm1", 15001)
    call(lab, "vm0", lab.addr("vm1")), call(lab, "vm1", "192.0.2.1")
    assert set(flows_of(lab)) == {("vm0", "vm1", 7000), ("vm1", "vm1", 15001)}


def test_answers_to_a_masquerading_host_belong_to_its_clients(make_lab):
    lab = make_lab(2, 2)
    server = lab.addr("vm2")
    for vm in "vm0", "vm1", "vm2":
        inside(lab, "host0", f"ip link add to-{vm} up type veth peer routed netns {netns_of(lab, vm)}")
        inside(lab, "host0", f"ip address add {ROUTER} dev to-{vm}; ip route add {lab.addr(vm)} dev to-{vm}")
        inside(lab, vm, f"ip link set routed up; ip route add {ROUTER} dev routed src {lab.addr(vm)}")
    inside(lab, "host0", "sysctl -q net.ipv4.ip_forward=1")
    translate(lab, "host0", "postrouting", f"ip daddr {server} masquerade")
    listen_at(lab, "vm2", 7000)
    for client in "vm0", "vm1":
        inside(lab, client, f"ip route add {server} via {ROUTER} src {lab.addr(client)}")
        call(lab, client, server)
    assert inside(lab, "vm2", "ss -Htn").count(ROUTER) == 2
    assert set(flows_of(lab)) == {("vm0", "vm2", 7000), ("vm1", "vm2", 7000)}


def test_a_server_that_has_closed_its_listener_is_still_the_server(make_lab):
    lab = make_lab(1, 2)
    lab.start("vm1", PYTHON, "-c", SERVE_ONE, plain=True)
    wait_until(lambda: ":7000" in inside(lab, "vm1", "ss -ltn"), "the listener", 60)
    call(lab, "vm0", lab.addr("vm1"))
    assert set(flows_of(lab)) == {("vm0", "vm1", 7000)}


def test_memory_that_processes_share_counts_once(make_lab):
    lab = make_lab(1, 1)
    lab.start("vm0", PYTHON, "-c", WORKERS).wait_for_output("." * 20)
    assert 64 << 20 < view_of(lab)["vms"][0]["usage"]["memory_bytes"] < 200 << 20


@pytest.mark.parametrize("mode", ["exe", "pie"])
def test_go_is_known_under_the_loader(make_lab, tmp_path, mode):
    (tmp_path / "main.go").write_text(GO)
    subprocess.run(["go", "build", f"-buildmode={mode}", "-o", "idle", "main.go"], cwd=tmp_path, check=True)
    lab = make_lab(1, 2)
    for vm, setting in ("vm0", "--unset=GOMAXPROCS"), ("vm1", "GOMAXPROCS=2"):
        lab.start(vm, "env", setting, tmp_path / "idle").wait_for_output("going")
    assert [vm["usage"]["has_unlimited_go"] for vm in view_of(lab)["vms"]] == [True, False]


def test_the_share_in_status_is_of_the_present(make_lab):
    def shares():
        return [word for word in lab.cli("status").stdout.splitlines()[1].split() if word[-1] in "%-"]

    lab = make_lab(1, 2)
    lab.serve("vm1", talk.PORT, *TALK, "serve")
    lab.start("vm0", *TALK, "pace", lab.addr("vm1"), 1000, 200, stdin=subprocess.PIPE).wait_for_output(
        "going"
    )
    wait_until(lambda: shares()[0] == "100.0%", "all bytes on rings", 60)
    assert "sav" not in (lab.cli("status").stdout + lab.cli("status", "--json").stdout).lower()
    lab.cli("agent", "drain")
    now, overall = wait_until(lambda: (both := shares())[0] == "0.0%" and both, "no bytes on rings", 60)
    assert overall != now
