"""Labs on separate machines make one fleet. Each machine here is a VM of an outer lab."""

import os
import subprocess

import pytest
from harness import NEARWIRE, PYTHON, Lab
from lab_helpers import PINGER, listing, serve_echo

WAITER = """
import socket, sys
peer = socket.create_connection((sys.argv[1], 7))
peer.sendall(b"x")
peer.recv(1)
print("connected", flush=True)
try:
    print("got", peer.recv(1))
except ConnectionError:
    print("an error")
"""


@pytest.fixture
def machines(make_lab, folder):
    """The outer lab, and two inner ones: vm0 and vm1 are on the first, vm2 and vm3 on the second."""
    outer = make_lab(1, 2, up_args=["--no-agents", "--mtu", 1550])
    (folder / "key").write_bytes(os.urandom(32))
    shape = ["--hosts", 2, "--vms", 1, "--key-file", folder / "key"]
    addresses = f"{outer.addr('vm0')},{outer.addr('vm1')}"
    inner = [Lab(), Lab()]
    try:
        for index, lab in enumerate(inner):
            outer.run(f"vm{index}", "env", f"NEARWIRE_LAB={lab.name}", NEARWIRE, "lab", "up", *shape,
                      "--machines", addresses, "--machine", index, plain=True)
        yield outer, *inner
    finally:
        for lab in inner:
            lab.cli("lab", "down")


def test_vms_reach_other_machines_through_migrations(machines):
    _, first, second = machines
    assert set(listing(second)) == {"host2", "host3", "vm2", "vm3"}
    serve_echo(second, "vm2")
    for host in ("host2", "host3", "host2"):
        second.migrate("vm2", host)
        for address in (second.addr("vm2"), second.addr("vm2", ipv6=True)):
            assert first.run("vm0", PYTHON, "-c", PINGER, address, 1, 10, plain=True).stdout == "1\n"


@pytest.mark.parametrize("lost", ["vm", "machine"])
def test_a_partner_on_another_machine_gets_an_error(machines, lost):
    outer, first, second = machines
    serve_echo(second, "vm2")
    waiter = first.start("vm0", PYTHON, "-c", WAITER, second.addr("vm2"), plain=True, stdin=subprocess.PIPE)
    waiter.wait_for_output("connected")
    if lost == "vm":
        second.cli("lab", "crash", "vm2")
    else:
        outer.cli("lab", "pause", "vm1")
    assert "an error" in waiter.finish(timeout=20)
