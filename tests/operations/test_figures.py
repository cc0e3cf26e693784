"""`status` and `ss` account for all of a VM's TCP traffic, and give true reasons."""

import json
import os
import re
from pathlib import Path
from subprocess import PIPE

import pytest
from harness import PYTHON, wait_until
from prometheus_client.parser import text_string_to_metric_families
from talk import PORT

TALK = (PYTHON, Path(__file__).with_name("talk.py"))
SOURCE = Path(__file__).parents[2]
SIZE, COUNT = 1000, 2000
BURST = SIZE * COUNT


def start_asker(lab, vm, address, **options):
    return lab.start(vm, *TALK, "ask", address, SIZE, COUNT, stdin=PIPE, stdout=PIPE, **options)


def burst(asker):
    print(file=asker.stdin, flush=True)
    assert asker.stdout.readline() == "done\n", asker.output()


def status(lab):
    return json.loads(lab.cli("status", "--json").stdout)


def reasons(lab, vm):
    return [each["reason"] for each in json.loads(lab.cli("ss", "--json", vm).stdout)]


def test_every_byte_is_on_rings_or_local_for_a_reason_or_remote(make_lab):
    lab = make_lab(2, 3)
    lab.serve("vm1", PORT, *TALK, "serve")
    for vm in "vm2", "vm3":
        lab.serve(vm, PORT, *TALK, "serve", plain=True)
    askers = [start_asker(lab, "vm0", lab.addr(vm)) for vm in ("vm1", "vm2", "vm3")]
    askers.append(start_asker(lab, "vm0", lab.addr("vm1", ipv6=True), plain=True))
    for asker in askers:
        burst(asker)

    now = status(lab)
    figures, why = now["vms"]["vm0"], now["hosts"][0]["vm_tcp_reasons"]["vm0"]
    assert figures["shm_bytes"] > 0 and figures["shm_bytes"] + why["on_rings"] == BURST
    assert why["not_under_nearwire"] == 2 * BURST
    assert figures["local_tcp_bytes"] == sum(why.values()) == 3 * BURST - figures["shm_bytes"]
    assert (figures["remote_tcp_bytes"], figures["unseen_tcp_bytes"]) == (BURST, 0)
    assert sorted(reasons(lab, "vm0")) == [
        "",
        "peer is on another host, or is not registered",
        "peer: process is not under Nearwire, or cannot reach the agent",
        "process is not under Nearwire, or cannot reach the agent",
    ]
    shown = lab.cli("status").stdout
    share = float(re.search(r"^all .* ([\d.]+)%", shown, re.MULTILINE)[1])
    assert share == pytest.approx(100 * now["totals"]["shm_bytes"] / (8 * BURST), abs=0.1)
    assert re.search(r"7\.6 MiB +not_under_nearwire", shown), shown

    families = list(text_string_to_metric_families(lab.cli("status", "--prometheus").stdout))
    [local] = [family for family in families if family.name == "nearwire_vm_local_tcp_bytes"]
    assert {each.labels["reason"]: each.value for each in local.samples if each.labels["vm"] == "vm0"} == why
    types = {family.name: family.type for family in families}
    assert local.type == types["nearwire_fleet_datagrams_sent"] == types["nearwire_spin_seconds"] == "counter"


@pytest.mark.parametrize("ipv6", [False, True])
def test_connections_that_close_unseen_are_estimated_and_udp_is_left_out(lab, ipv6):
    address = lab.addr("vm1", ipv6)
    lab.serve("vm1", PORT, *TALK, "serve", plain=True)
    connections = f"""import socket
for _ in range(300):
    with socket.create_connection(({address!r}, {PORT})) as peer:
        peer.sendall(bytes(500)); peer.recv(500, socket.MSG_WAITALL)"""
    datagrams = f"""import socket
peer = socket.socket(socket.AF_INET6 if {ipv6} else socket.AF_INET, socket.SOCK_DGRAM)
for _ in range(1000): peer.sendto(bytes(1000), ({address!r}, 9))"""
    for program in connections, datagrams:
        lab.run("vm0", PYTHON, "-c", program, plain=True)
        figures = status(lab)["vms"]["vm0"]
        assert figures["unseen_tcp_bytes"] + figures["local_tcp_bytes"] == pytest.approx(300 * 500, rel=0.02)


def test_a_migration_counts_no_byte_twice(lab):
    lab.serve("vm1", PORT, *TALK, "serve", plain=True)
    asker = start_asker(lab, "vm0", lab.addr("vm1"), plain=True)
    for host in "host1", "host0", "host1":
        burst(asker)
        if [int(part) for part in re.findall(r"\d+", os.uname().release)[:2]] < [6, 9]:
            status(lab)  # There the agent lists no connections unasked.
        lab.migrate("vm0", host)
        status(lab)
    figures = status(lab)["vms"]["vm0"]
    assert (figures["local_tcp_bytes"], figures["remote_tcp_bytes"]) == (2 * BURST, BURST)


def test_a_peer_of_another_tenant_is_named_as_the_reason(lab):
    netns = lab.state_folder("host0").parents[1] / "netns/vm1"
    lab.cli("vm", "add", "vm1", "--netns", netns, "--tenant", "b", "--state-dir", lab.state_folder("host0"))
    lab.serve("vm1", PORT, *TALK, "serve")
    asker = start_asker(lab, "vm0", lab.addr("vm1"))
    wait_until(lambda: reasons(lab, "vm0"), "the connection")
    burst(asker)
    assert reasons(lab, "vm0") == reasons(lab, "vm1") == ["peer belongs to another tenant"]


def test_an_unused_connection_is_not_blamed_on_its_program(lab):
    lab.serve("vm1", PORT, *TALK, "serve")
    asker = start_asker(lab, "vm0", lab.addr("vm1"))
    [reason] = wait_until(lambda: [each for each in reasons(lab, "vm0") if "opening" not in each], "it")
    assert reason in ("nothing has been sent yet", "little traffic so far")
    asker.finish()


def test_the_manual_has_a_cure_for_every_reason():
    causes = re.findall(r'"(\w+)",\s+"([^"]+)"}', (SOURCE / "src/agent/reports/causes.hpp").read_text())
    manual = (SOURCE / "docs/reasons.md").read_text()
    assert len(causes) > 20
    assert [code for code, words in causes if f"| `{code}` | {words} |" not in manual] == []
