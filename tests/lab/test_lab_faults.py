"""The faults that the lab makes are real, and a migration survives those that hit it."""

import fcntl
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import PYTHON, kill_listed, wait_until
from lab_helpers import (Channel, channel_inodes, in_background, is_frozen, listing, pings, refusal,
                         serve_echo, start_subject)

LISTENER = """
import socket, sys
peer = socket.create_connection((sys.argv[1], 7))
peer.sendall(b"x")
peer.recv(1)
print("connected", flush=True)
sys.stdin.read()
peer.settimeout(0.5)
try:
    print("got", peer.recv(1))
except TimeoutError:
    print("silence")
"""


def hypervisors(lab):
    """The guardian and the worker of the migration under way."""
    cgroup = Path(json.loads(lab.cli("lab", "list", "--json").stdout)["cgroup"])
    members = [int(word) for word in (cgroup / "hypervisor/cgroup.procs").read_text().split()]
    for member in members:
        if children := Path(f"/proc/{member}/task/{member}/children").read_text().split():
            return member, int(children[0])
    return None


def start_blackout(lab, milliseconds, *flags):
    move = in_background(lab, "lab", "migrate", "vm0", "host1", "--blackout-ms", milliseconds, *flags)
    wait_until(lambda: is_frozen(lab, "vm0"), "the freeze")
    time.sleep(0.2)
    return move


def assert_settles_on(lab, host):
    wait_until(lambda: listing(lab)["vm0"]["state"] == "running", "the migration to settle")
    assert listing(lab)["vm0"]["host"] == host and not is_frozen(lab, "vm0")
    assert pings(lab, "vm1", "vm0") == 1


@pytest.mark.parametrize("victim, watcher", [("vm0", "vm1"), ("host0", "vm2")])
def test_a_crash_sends_no_fin(make_lab, victim, watcher):
    lab = make_lab(2, 2, up_args=["--no-agents"])  # an agent would reset the connection
    server = serve_echo(lab, "vm0")
    client = lab.start(watcher, PYTHON, "-c", LISTENER, lab.addr("vm0"), plain=True, stdin=subprocess.PIPE)
    client.wait_for_output("connected")
    before = time.time_ns()
    crash = json.loads(lab.cli("lab", "crash", victim, "--json").stdout)
    assert before < crash["at_ns"] < time.time_ns()
    assert crash["vms"] == (["vm0"] if victim == "vm0" else ["vm0", "vm1"])
    assert server.wait(30) == -signal.SIGKILL
    assert "silence" in client.finish()


def test_a_crashed_host_starts_again(lab):
    lab.cli("lab", "crash", "host0")
    assert "host0 has crashed" in refusal(lab, "lab", "start", "vm0")
    assert "host0 has crashed" in refusal(lab, "lab", "migrate", "vm2", "host0")
    lab.cli("lab", "start", "host0")
    lab.cli("lab", "start", "vm0")
    lab.migrate("vm2", "host0")
    serve_echo(lab, "vm0")
    assert [pings(lab, vm, "vm0") for vm in ("vm2", "vm3")] == [1, 1]


def test_a_paused_vm_is_silent_even_after_a_move(lab):
    serve_echo(lab, "vm0")
    assert pings(lab, "vm1", "vm0") == 1
    lab.cli("lab", "pause", "vm0")
    lab.migrate("vm0", "host1")
    assert is_frozen(lab, "vm0") and pings(lab, "vm1", "vm0", patience=0.3) == 0
    lab.cli("lab", "resume", "vm0")
    assert pings(lab, "vm1", "vm0") == 1


def test_a_partition_cuts_only_what_leaves_the_host(lab):
    serve_echo(lab, "vm0")
    assert pings(lab, "vm2", "vm0") == 1
    lab.cli("lab", "partition", "host0")
    assert (pings(lab, "vm1", "vm0"), pings(lab, "vm2", "vm0", patience=0.3)) == (1, 0)
    lab.cli("lab", "heal", "host0")
    assert pings(lab, "vm2", "vm0") == 1


def test_loss_drops_a_share_of_what_leaves_the_host(lab):
    serve_echo(lab, "vm0")
    assert pings(lab, "vm2", "vm0") == 1
    lab.cli("lab", "loss", "host0", 20)
    assert 64 <= pings(lab, "vm2", "vm0", count=200, patience=0.02) <= 170  # 128 are expected
    assert pings(lab, "vm1", "vm0", count=200) == 200
    lab.cli("lab", "loss", "host0", 0)
    assert pings(lab, "vm2", "vm0", count=200) == 200


def test_killing_the_command_at_any_point_harms_nothing(make_lab):
    lab = make_lab(2, 2, up_args=["--no-agents"])
    subject = start_subject(lab, "vm0", "count", *[Channel() for _ in range(100)])
    finished_anyway = 0
    for delay in range(0, 80, 2):
        before = set(channel_inodes(subject))
        move = in_background(lab, "lab", "migrate", "vm0", "host1")
        time.sleep(delay / 1000)
        move.kill_group()
        killed = move.wait() != 0
        time.sleep(0.05)
        wait_until(lambda: listing(lab)["vm0"]["state"] == "running", "the migration to settle")
        if listing(lab)["vm0"]["host"] == "host1":
            assert not before & set(channel_inodes(subject))
            finished_anyway += killed
        lab.migrate("vm0", "host0")
    assert finished_anyway > 0
    subject.finish()


def test_a_migration_whose_worker_is_killed_is_rolled_back(lab):
    serve_echo(lab, "vm0")
    move = start_blackout(lab, 600_000)
    os.kill(hypervisors(lab)[1], signal.SIGKILL)
    assert move.wait(30) == 1 and "the VM is on host0" in move.output()
    assert_settles_on(lab, "host0")


@pytest.mark.parametrize("command", [["resume", "vm0"], ["migrate", "vm0", "host0"]])
def test_the_next_command_rolls_back_if_the_whole_hypervisor_is_killed(lab, command):
    serve_echo(lab, "vm0")
    move = start_blackout(lab, 600_000)
    kill_listed(hypervisors(lab))
    assert move.wait(30) == 1
    lab.cli("lab", *command)
    assert_settles_on(lab, "host0")


@pytest.mark.parametrize("victim", ["vm0", "host0"])
def test_a_crash_does_not_wait_for_a_migration(lab, victim):
    server = serve_echo(lab, "vm0")
    move = start_blackout(lab, 600_000)
    lab.cli("lab", "crash", victim)
    assert server.wait(30) == -signal.SIGKILL
    assert move.wait(30) == 1 and "vm0 has crashed" in move.output()


def test_a_hosts_crash_kills_a_vm_whose_memory_is_being_parted(lab):
    """Parting holds the VM's lock and waits for the VM's threads, which the crash has frozen."""
    server = serve_echo(lab, "vm0")
    move = start_blackout(lab, 600_000)
    with open(f"/run/nearwire/labs/{lab.name}/records/vm0.lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        crash = in_background(lab, "lab", "crash", "host0")
        assert server.wait(10) == -signal.SIGKILL
    assert crash.wait(30) == 0 and move.wait(30) == 1


def test_a_crash_leaves_no_orphaned_socket(lab):
    serve_echo(lab, "vm0")
    partner = lab.start("vm1", PYTHON, "-c", LISTENER, lab.addr("vm0"), plain=True, stdin=subprocess.PIPE)
    partner.wait_for_output("connected")
    with open(f"/run/nearwire/labs/{lab.name}/netns/vm0") as netns:
        command = ["nsenter", f"--net=/proc/{os.getpid()}/fd/{netns.fileno()}", "ss", "-Htn"]
        assert subprocess.check_output(command)
        lab.cli("lab", "crash", "vm0")
        assert not subprocess.check_output(command)


def test_a_vm_stays_if_its_target_crashes(lab):
    serve_echo(lab, "vm0")
    move = start_blackout(lab, 5000)
    lab.cli("lab", "crash", "host1")
    assert move.wait(30) == 1 and "host1 has crashed" in move.output()
    assert_settles_on(lab, "host0")


def test_a_vm_stays_if_its_agent_cannot_seal(lab):
    serve_echo(lab, "vm0")
    lab.cli("lab", "pause", "host0")
    assert "no agent answers" in refusal(lab, "lab", "migrate", "vm0", "host1", "--freeze-first")
    assert not is_frozen(lab, "vm0")
    lab.cli("lab", "resume", "host0")
    assert_settles_on(lab, "host0")


def test_a_vm_runs_while_its_new_agent_is_paused(lab):
    serve_echo(lab, "vm0")
    lab.cli("lab", "pause", "host1")
    move = in_background(lab, "lab", "migrate", "vm0", "host1")
    wait_until(lambda: listing(lab)["vm0"]["host"] == "host1", "the commit")
    assert pings(lab, "vm2", "vm0") == 1 and listing(lab)["vm0"]["state"] == "migrating"
    lab.cli("lab", "resume", "host1")
    move.finish()
    assert_settles_on(lab, "host1")


def test_agents_may_be_killed_at_any_point(lab):
    serve_echo(lab, "vm0")
    for round in range(20):
        target = f"host{1 - round % 2}"
        move = in_background(lab, "lab", "migrate", "vm0", target, *["--freeze-first"] * (round % 3 == 0))
        time.sleep(round / 1000)
        lab.cli("lab", "kill-agent", f"host{round // 2 % 2}")
        move.finish()
        assert_settles_on(lab, target)
