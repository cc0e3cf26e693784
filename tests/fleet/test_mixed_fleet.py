"""A fleet that is upgraded one host at a time drops no connection and misses no crash."""

import json
import os
import time

import pytest
from earlier import begins_under, lab_of_release, release  # noqa: F401
from harness import BUILD, wait_until
from partners import PROMISE, Partner, act, fleets, serve
from releases import install

HOSTS = 6


@pytest.fixture
def old_fleet(lab_of_release, folder):  # noqa: F811
    """vm0 and vm1 are on host0, and so on. An agent runs the new build once it is reloaded."""
    with lab_of_release(HOSTS, 2) as lab:
        install(BUILD, folder)
        wait_until(lambda: all(fleet["addresses"] == 4 * HOSTS for fleet in fleets(lab)), "the fleet to form")
        yield lab


def status(lab, host):
    return json.loads(lab.cli("status", "--json", "--state-dir", lab.state_folder(host)).stdout)["hosts"][0]


def runs_this_build(lab, host):
    """The installation has deleted the release's program."""
    return not os.readlink(f"/proc/{status(lab, host)['worker_pid']}/exe").endswith("(deleted)")


def upgrade(lab, host):
    assert not runs_this_build(lab, host)
    lab.cli("agent", "reload", "--state-dir", lab.state_folder(host))
    wait_until(lambda: runs_this_build(lab, host), "the new worker")


def test_each_step_of_the_upgrade_keeps_connections_and_reports_crashes(old_fleet):
    lab = old_fleet
    stayers, victims = [f"vm{2 * host}" for host in range(HOSTS)], ["vm1", f"vm{2 * HOSTS - 1}"]
    for vm in stayers:
        serve(lab, vm)
    survivors = [Partner(lab, vm, stayers[index - 1], "again") for index, vm in enumerate(stayers)]
    for index, host in enumerate(lab.hosts):
        upgrade(lab, host)
        # The two victims change places each time, so each crashes under an agent of either release.
        for victim, to in zip(victims, lab.hosts[:: HOSTS - 1][:: 1 if index % 2 else -1]):
            lab.migrate(victim, to)
            serve(lab, victim)
            partners = [Partner(lab, vm, victim) for vm in (stayers[0], stayers[2], stayers[-1])]
            crashed = act(lab, "crash", victim)
            act(lab, "start", victim)
            for partner in partners:
                partner.assert_failed(crashed)
    assert [fleet["host_verdicts"] for fleet in fleets(lab)] == [0] * HOSTS
    for survivor in survivors:
        survivor.assert_intact()


def test_agents_of_both_releases_notice_the_crashes_of_hosts_of_both(old_fleet):
    lab = old_fleet
    for host in lab.hosts[::2]:
        upgrade(lab, host)
    for victim, vm in ("host4", "vm8"), ("host5", "vm10"):
        serve(lab, vm)
        partners = [Partner(lab, partner, vm) for partner in ("vm0", "vm2", "vm4", "vm6")]
        crashed = act(lab, "crash", victim)
        for partner in partners:
            partner.assert_failed(crashed)


@begins_under("0.4.0", "0.5.0")
def test_the_stored_records_open_whole(old_fleet):
    """No other agent runs meanwhile, so the new one has nothing but the old one's files."""
    lab = old_fleet
    serve(lab, "vm2")
    partner = Partner(lab, "vm0", "vm2")
    for host in lab.hosts[1:]:
        act(lab, "pause", host)
    upgrade(lab, "host0")
    assert status(lab, "host0")["fleet"]["addresses"] == 4 * HOSTS
    time.sleep(PROMISE)
    partner.process.assert_running()
    partner.assert_failed(act(lab, "crash", "host1"))
