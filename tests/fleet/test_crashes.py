"""Crash detection with real agents. vm0 and vm1 are on host0, vm2 and vm3 on host1, and so on."""

import fcntl
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import NEARWIRE, PYTHON, Process, wait_until
from partners import PORT, PROMISE, Partner, act, fleets, lose_resets, serve
from unread import HOLD_UNREAD, SEND_UNREAD, leave_unread


def in_background(lab, *words):
    return Process([str(NEARWIRE), "lab", *words], env=lab.env)


def begin_move(lab, vm, host, delay_ms):
    """Returns once the VM's link is at `host`. The agents hear of that `delay_ms` later."""
    move = in_background(lab, "migrate", vm, host, "--delay-events-ms", str(delay_ms))

    def moved():
        listed = json.loads(lab.cli("lab", "list", "--json").stdout)["vms"]
        return any(each["name"] == vm and each["host"] == host for each in listed)

    wait_until(moved, "the commit")
    return move


def freeze_once_logged(lab, host, event):
    log = Path(f"/run/nearwire/labs/{lab.name}/logs/{host}.log")
    wait_until(lambda: event in log.read_text(), event)
    act(lab, "pause", host)


def every_way(lab, vm, server, on_rings=False):
    partners = [Partner(lab, vm, server, way, on_rings=on_rings) for way in ("read", "poll", "epoll")]
    partners.append(Partner(lab, vm, server, ipv6=True, on_rings=on_rings))
    partners.append(Partner(lab, vm, server, plain=True))
    assert not on_rings or lab.totals()["shm_connections"] == 4
    # These leave bytes unread, which are soon recalled. So they come last, and each checks its own rings.
    return partners + [Partner(lab, vm, server, way, on_rings=on_rings) for way in ("idle", "write")]


def test_a_crashed_vm_fails_its_partners_on_rings_and_on_tcp(lab):
    serve(lab, "vm0")
    serve(lab, "vm1")
    bystander = Partner(lab, "vm2", "vm1", "again")
    partners = every_way(lab, "vm2", "vm0") + every_way(lab, "vm1", "vm0", on_rings=True)
    crashed = act(lab, "crash", "vm0")
    for partner in partners:
        partner.assert_failed(crashed)
    bystander.assert_intact()


def test_a_partners_own_agent_fails_it_if_no_reset_comes(lab):
    serve(lab, "vm0")
    lose_resets(lab, "vm2")
    partners = every_way(lab, "vm2", "vm0")
    crashed = act(lab, "crash", "vm0")
    for partner in partners:
        partner.assert_failed(crashed)
    wait_until(lambda: fleets(lab)[1]["sockets_reset"] >= len(partners), "the agent to count them")


def test_a_partner_whose_loopback_is_down_is_told_of_a_reset(lab):
    serve(lab, "vm0")
    lose_resets(lab, "vm2")
    lab.run("vm2", "sh", "-c", "ip address flush dev lo && ip link set lo down", plain=True)
    partner = Partner(lab, "vm2", "vm0", "idle")
    partner.assert_failed(act(lab, "crash", "vm0"))


def test_a_partner_behind_a_service_address_gets_its_error(lab):
    serve(lab, "vm0")
    serve(lab, "vm1")
    rules = f"""table ip services {{ chain output {{ type nat hook output priority -100;
        ip daddr 10.96.0.1 dnat to {lab.addr("vm0")}; ip daddr 10.96.0.2 dnat to {lab.addr("vm1")}; }}; }}"""
    lab.run("vm2", "ip", "route", "add", "10.96.0.0/24", "dev", "eth0", plain=True)
    lab.run("vm2", "nft", rules, plain=True)
    lose_resets(lab, "vm2")
    partner, bystander = Partner(lab, "vm2", "10.96.0.1"), Partner(lab, "vm2", "10.96.0.2", "again")
    partner.assert_failed(act(lab, "crash", "vm0"))
    bystander.assert_intact()


@pytest.mark.parametrize("victim", ["vm0", "host0"])
def test_an_error_that_is_read_after_the_agent_has_let_go_is_still_a_reset(lab, victim):
    serve(lab, "vm0")
    lose_resets(lab, "vm2")
    call = "import socket, sys; s = socket.create_connection(sys.argv[1:]); input('connected'); s.recv(1)"
    partner = lab.start("vm2", PYTHON, "-uc", call, lab.addr("vm0"), PORT, stdin=subprocess.PIPE)
    partner.wait_for_output("connected")
    act(lab, "crash", victim)
    wait_until(lambda: fleets(lab)[-1]["sockets_reset"] > 0, "the reset")
    lab.cli("agent", "leave", "--state-dir", lab.state_folder("host1"))
    print(file=partner.stdin, flush=True)
    partner.wait(20)
    assert "ConnectionResetError" in partner.output()


def test_a_crashed_host_fails_its_partners(make_lab):
    lab = make_lab(8, 1)
    serve(lab, "vm0")
    partners = every_way(lab, "vm1", "vm0") + [Partner(lab, "vm7", "vm0")]
    crashed = act(lab, "crash", "host0")
    for partner in partners:
        partner.assert_failed(crashed)


def test_pauses_and_agent_restarts_cost_no_connection(lab):
    serve(lab, "vm0")
    partners = [Partner(lab, vm, "vm0", "again") for vm in ("vm1", "vm2")]
    act(lab, "kill-agent", "host1")
    for paused in ("vm0", "host0"):
        act(lab, "pause", paused)
    time.sleep(float(os.environ.get("NEARWIRE_PAUSE_SECONDS", 4)))
    for paused in ("host0", "vm0"):
        act(lab, "resume", paused)
    time.sleep(PROMISE)
    for partner in partners:
        partner.assert_intact()
    assert [fleet["host_verdicts"] for fleet in fleets(lab)] == [0, 0]


@pytest.mark.parametrize("victim", ["vm0", "host0"])
def test_an_agent_that_missed_a_crash_catches_up(lab, victim):
    serve(lab, "vm0")
    lose_resets(lab, "vm2")
    partner = Partner(lab, "vm2", "vm0")
    act(lab, "pause", "host1")
    act(lab, "crash", victim)
    restarted = act(lab, "kill-agent", "host1")
    act(lab, "resume", "host1")
    partner.assert_failed(restarted)


@pytest.mark.parametrize("delay", [0.5, 0.8, 1.1])
def test_an_agent_killed_just_before_its_verdict_keeps_the_promise(lab, delay):
    serve(lab, "vm0")
    partner = Partner(lab, "vm2", "vm0")
    cut = act(lab, "partition", "host0")
    time.sleep(delay)
    act(lab, "kill-agent", "host1")
    partner.assert_failed(cut)


def test_a_partner_in_transit_gets_its_error_on_arrival(make_lab):
    lab = make_lab(3, 1)
    serve(lab, "vm0")
    partner = Partner(lab, "vm1", "vm0")
    act(lab, "pause", "vm1")
    act(lab, "crash", "host0")
    act(lab, "migrate", "vm1", "host2", "--blackout-ms", 3000)
    partner.assert_failed(act(lab, "resume", "vm1"))


def test_a_moved_vm_outlives_its_old_host_and_dies_with_its_new_one(make_lab):
    lab = make_lab(3, 1)
    serve(lab, "vm0")
    survivor, partner = Partner(lab, "vm2", "vm0", "again"), Partner(lab, "vm2", "vm0")
    lab.migrate("vm0", "host1")
    act(lab, "crash", "host0")
    time.sleep(PROMISE)
    survivor.assert_intact()
    partner.assert_failed(act(lab, "crash", "host1"))


def test_a_vm_that_dies_on_arrival_is_reported_by_its_old_host(lab):
    serve(lab, "vm0")
    partner = Partner(lab, "vm1", "vm0")
    move = begin_move(lab, "vm0", "host1", 10000)
    # With another victim's lock held, the lab is as slow to take the host apart as it is with 40 VMs.
    with open(f"/run/nearwire/labs/{lab.name}/records/vm3.lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        crashed = time.time()
        crash = in_background(lab, "crash", "host1")
        time.sleep(PROMISE)
    crash.finish()
    move.wait(30)
    partner.assert_failed(crashed)


def test_a_vm_that_dies_in_transit_needs_no_last_word_from_its_old_host(make_lab):
    lab = make_lab(3, 1)
    serve(lab, "vm0")
    partners = [Partner(lab, vm, "vm0") for vm in ("vm1", "vm2")]
    move = begin_move(lab, "vm0", "host1", 10000)
    crashed = time.time()
    crash = in_background(lab, "crash", "vm0")
    freeze_once_logged(lab, "host0", "vm_missing")
    for partner in partners:
        partner.assert_failed(crashed)
    act(lab, "resume", "host0")
    crash.finish()
    move.wait(30)


def test_a_vm_whose_arrival_is_not_yet_known_outlives_a_cut_of_its_old_host(make_lab):
    lab = make_lab(3, 1)
    for vm in ("vm0", "vm2"):
        serve(lab, vm)
    partners = [Partner(lab, vm, "vm0", "again") for vm in ("vm1", "vm2")]
    partners.append(Partner(lab, "vm0", "vm2", "again", ipv6=True))
    move = begin_move(lab, "vm0", "host1", 5000)
    act(lab, "partition", "host0")
    time.sleep(1.5 * PROMISE)
    assert [fleet["host_verdicts"] for fleet in fleets(lab)] == [2, 1, 1]
    move.finish()
    for partner in partners:
        partner.assert_intact()


def test_a_vm_whose_arrival_is_not_yet_known_dies_with_its_old_host(make_lab):
    lab = make_lab(3, 1)
    serve(lab, "vm0")
    partners = [Partner(lab, vm, "vm0") for vm in ("vm1", "vm2")]
    move = begin_move(lab, "vm0", "host1", 10000)
    crashed = act(lab, "crash", "host0")
    move.wait(30)
    for partner in partners:
        partner.assert_failed(crashed)


def test_a_late_verdict_spares_the_next_owner_of_the_address(lab):
    serve(lab, "vm0")
    old = Partner(lab, "vm2", "vm0")
    act(lab, "pause", "host1")
    act(lab, "crash", "vm0")
    act(lab, "start", "vm0")
    serve(lab, "vm0")
    new = Partner(lab, "vm2", "vm0", "again")
    old.assert_failed(act(lab, "resume", "host1"))
    time.sleep(PROMISE)
    new.assert_intact()


def restart_on_stale_files(lab, next_host):
    """Returns the partners, unless the lab's commands drew the cut out until it may rightly reset them."""
    time.sleep(0.5)  # The files are written in the background.
    stale = {path: path.read_bytes() for path in lab.state_folder("host0").glob("live/fleet.[lr]*")}
    assert stale
    act(lab, "stop", "vm0")
    act(lab, "start", "vm0")
    if next_host != "host0":
        lab.migrate("vm0", next_host)
    serve(lab, "vm0")
    partners = [Partner(lab, vm, "vm0", "again") for vm in ("vm1", "vm2")]
    for path, content in stale.items():
        path.write_bytes(content)
    began = act(lab, "partition", "host0")  # so that no other host corrects the files at once
    act(lab, "kill-agent", "host0")
    time.sleep(0.5)
    act(lab, "heal", "host0")
    return time.time() - began < 1.1 and partners


@pytest.mark.parametrize("next_host", ["host0", "host1"])
def test_files_that_a_full_disk_left_stale_spare_the_next_owner(make_lab, next_host):
    partners = wait_until(lambda: restart_on_stale_files(make_lab(2, 2), next_host), "a short cut", 120)
    time.sleep(PROMISE + 1)
    for partner in partners:
        partner.assert_intact()


def test_a_worker_whose_store_takes_no_new_file_knows_what_the_last_one_knew(lab):
    for name in "fleet.log", "fleet.doubts":
        blocker = lab.state_folder("host1") / f"live/{name}.new"
        wait_until(lambda: subprocess.run(["mkdir", blocker]).returncode == 0, name)
    serve(lab, "vm0")
    partner = Partner(lab, "vm2", "vm0")
    crashed = act(lab, "crash", "host0")
    act(lab, "kill-agent", "host1")
    partner.assert_failed(crashed)


def test_a_host_that_restarts_at_once_still_fails_its_partners(lab):
    serve(lab, "vm0")
    serve(lab, "vm1")
    partners = [Partner(lab, "vm2", server) for server in ("vm0", "vm1")]
    crashed = act(lab, "crash", "host0")
    act(lab, "start", "host0")
    act(lab, "start", "vm0")
    for partner in partners:
        partner.assert_failed(crashed)


def test_a_reset_that_a_partition_ate_is_made_good_when_it_heals(lab):
    serve(lab, "vm0")
    partner = Partner(lab, "vm2", "vm0")
    act(lab, "pause", "host1")
    act(lab, "partition", "host0")
    wait_until(lambda: not lab.run("vm0", "ss", "-Htn", plain=True).stdout, "host0 to reset its end")
    act(lab, "heal", "host0")
    partner.assert_failed(act(lab, "resume", "host1"))


def test_a_vm_that_leaves_just_after_a_heal_keeps_its_connections(lab):
    serve(lab, "vm0")
    partner = Partner(lab, "vm1", "vm0", "again")
    for _ in range(3):
        act(lab, "partition", "host0")
        time.sleep(1.6)
        act(lab, "heal", "host0")
        lab.migrate("vm1", "host1")
        time.sleep(0.7)
        lab.migrate("vm1", "host0")
    partner.assert_intact()


def test_a_busy_machine_brings_no_false_verdict(make_lab):
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:2])
    try:
        lab = make_lab(6, 1)
        serve(lab, "vm0")
        survivor, partner = Partner(lab, "vm1", "vm0", "again"), Partner(lab, "vm1", "vm0")
        lab.start("vm2", "sh", "-c", "for hog in $(seq 16); do while :; do :; done & done; wait", plain=True)
        time.sleep(5)
        assert [fleet["host_verdicts"] for fleet in fleets(lab)] == [0] * 6
        survivor.assert_intact()
        partner.assert_failed(act(lab, "crash", "host0"))
    finally:
        os.sched_setaffinity(0, cores)


# When told to, leaves its unread bytes and the rest of the stream to `cat`.
HEIR = HOLD_UNREAD + """
input()
os.dup2(connection.fileno(), 0)
os.execvp("cat", ["cat"])
"""


def heir_of_a_far_writer(lab, more=0):
    heir = lab.serve("vm0", PORT, PYTHON, "-c", HEIR, PORT, stdin=subprocess.PIPE)
    program = SEND_UNREAD + f"connection.sendall(b' ' * {more}), input()" * bool(more)
    writer = lab.start("vm1", PYTHON, "-c", program, lab.addr("vm0"), PORT, stdin=subprocess.PIPE)
    leave_unread(lab, heir, writer)
    if more:
        print(file=writer.stdin, flush=True)
    lab.migrate("vm1", "host1")
    time.sleep(1)
    return heir


@pytest.mark.parametrize("more", [0, 70_000])
def test_an_heir_gets_the_unread_bytes_and_then_hears_of_a_hosts_crash(make_lab, more):
    lab = make_lab(2, 2)
    heir = heir_of_a_far_writer(lab, more)
    since = act(lab, "crash", "host1")
    time.sleep(max(0, since + 1.1 - time.time()))
    print(file=heir.stdin, flush=True)
    assert heir.wait(20) != 0 and time.time() - since < PROMISE
    assert "unread" in heir.output()


def test_an_heir_hears_of_a_crash_that_its_agent_missed(make_lab):
    lab = make_lab(2, 2)
    heir = heir_of_a_far_writer(lab)
    agent = json.loads(lab.cli("status", "--json").stdout)["hosts"][0]
    os.kill(agent["pid"], signal.SIGSTOP)
    try:
        os.kill(agent["worker_pid"], signal.SIGKILL)
        act(lab, "crash", "vm1")
        print(file=heir.stdin, flush=True)
        time.sleep(1)
    finally:
        os.kill(agent["pid"], signal.SIGCONT)
    assert heir.wait(20) != 0 and "unread" in heir.output()
