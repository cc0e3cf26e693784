"""One real agent in a fleet of 1,000 hosts. What an event costs it is counted, and not timed."""

import time
from concurrent.futures import ThreadPoolExecutor

from crowd import Crowd, address_of
from harness import PYTHON, Lab, wait_until
from partners import PARTNER, PORT, Partner, serve

HOSTS = 999


def settled(crowd):
    """The agent's counters, once it has stopped checking VMs."""
    last = None
    while (fleet := crowd.status()["fleet"])["vm_checks"] != last:
        last = fleet["vm_checks"]
        time.sleep(1)
    return fleet


def test_a_death_is_checked_only_by_the_vms_that_talk_to_it():
    with Lab(1, 20) as lab, Crowd(lab, HOSTS, 2) as crowd:
        crowd.await_agent()
        server = crowd.start(PYTHON, PARTNER, "serve", PORT)
        try:
            serve(lab, "vm2")
            bystander = Partner(lab, "vm1", "vm2", "again")
            crowd.tell("end 0")
            before = settled(crowd)
            for vm in range(1, 101):
                crowd.tell(f"end {vm}")
                time.sleep(0.01)
            crowd.await_agent()
            after = settled(crowd)
            assert [after[count] - before[count] for count in ("vm_checks", "vm_censuses")] == [0, 0]

            # It is younger than every census, and its program is outside Nearwire.
            partner = Partner(lab, "vm0", address_of(500), plain=True)
            crashed = time.time()
            crowd.crash(500)
            partner.assert_failed(crashed)
            # Of its VM alone: for the new connection, and perhaps for the reset.
            assert settled(crowd)["vm_censuses"] - after["vm_censuses"] in (1, 2)
            bystander.assert_intact()
        finally:
            server.kill_group()


def test_a_crash_just_after_a_reload_gives_its_error_in_time():
    with Lab(1, 2) as lab, Crowd(lab, HOSTS, 40) as crowd:
        server = crowd.start(PYTHON, PARTNER, "serve", PORT)
        try:
            crowd.await_agent()
            partner = Partner(lab, "vm0", address_of(0))
            crowd.ask("agent", "reload")
            crashed = time.time()
            crowd.crash(0)
            partner.assert_failed(crashed)
            # Of nearly 40,000, it is a home of about 320, and the stand-ins tell it of 128 more.
            assert 128 < crowd.status()["fleet"]["addresses"] < 1200
        finally:
            server.kill_group()


def test_departures_travel_together_and_are_not_repeated():
    vms = 40
    with Lab(1, vms) as lab, Crowd(lab, HOSTS, 1) as crowd:
        crowd.await_agent()

        def sent():
            return crowd.status()["fleet"]["datagrams_sent"]

        def is_quiet():
            before = sent()
            time.sleep(1)
            return sent() - before < HOSTS / 2

        wait_until(is_quiet, "the agent to have told every host of its VMs")
        worker, before = crowd.status()["worker_pid"], sent()
        with ThreadPoolExecutor(vms) as pool:
            list(pool.map(lambda vm: crowd.ask("vm", "depart", f"vm{vm}"), range(vms)))
        wait_until(is_quiet, "the news to have been acknowledged")
        assert HOSTS <= sent() - before < 2 * vms * HOSTS
        assert crowd.status()["worker_pid"] == worker
