"""A fleet that runs Larkspur is upgraded host by host, while VMs move between the two releases."""

import json
import os
import signal
import subprocess

import harness
from agent_helpers import start_echo
from earlier import begins_under, lab_of_release, release  # noqa: F401
from harness import BUILD, wait_until
from releases import install

HOSTS, VMS = 3, 4
SHOP = [f"vm{number}" for number in range(HOSTS * VMS)]


class Shop:
    def __init__(self, lab, folder):
        topology = folder / "topology"
        topology.write_text("".join(f"{lab.addr(vm)} {lab.host_of[vm]}\n" for vm in SHOP))
        command = [BUILD / "lib/nearwire/larkspur", "--topology", topology, "--connections", 60, "--rate", 60]
        self._programs = [lab.start(vm, *command, "--index", index) for index, vm in enumerate(SHOP)]
        for program in self._programs:
            program.wait_for_output("ready", 60)

    def _ask(self, number):
        def ask(program):
            before = program.output().count("\n")
            program.assert_running()
            program.send_signal(number)
            wait_until(lambda: program.output().count("\n") > before, "a report")
            return json.loads(program.output().splitlines()[-1])

        return [ask(program) for program in self._programs]

    def _count_requests(self):
        reports = self._ask(signal.SIGWINCH)
        assert not [each for each in reports if each["wrong"] or each["errors"] or each["failed_requests"]]
        return sum(each["requests"] for each in reports)

    def assert_serving(self):
        self._count_requests()
        served = 0
        while served < 50:
            served += wait_until(self._count_requests, "requests")

    def finish(self):
        wait_until(lambda: not any(each["unanswered"] for each in self._ask(signal.SIGURG)), "every answer")
        self._count_requests()


def hosts_of(lab):
    return json.loads(lab.cli("status", "--json").stdout)["hosts"]


@begins_under("0.5.0")
def test_no_request_is_lost(lab_of_release, folder, monkeypatch):  # noqa: F811
    with lab_of_release(HOSTS, VMS) as lab:
        shop = Shop(lab, folder)
        lab.wait_for_ring_traffic()
        install(BUILD, folder)
        for index, host in enumerate(lab.hosts):
            before = hosts_of(lab)[index]
            assert not os.path.samefile(f"/proc/{before['worker_pid']}/exe", folder / "lib/nearwire/nearwire")
            reload = [folder / "bin/nearwire", "agent", "reload", "--state-dir", lab.state_folder(host)]
            subprocess.run(reload, check=True, timeout=60)
            after = hosts_of(lab)[index]
            assert os.path.samefile(f"/proc/{after['worker_pid']}/exe", folder / "lib/nearwire/nearwire")
            assert [vm["incarnation"] for vm in after["vms"]] == [vm["incarnation"] for vm in before["vms"]]
            assert after["totals"]["shm_bytes"] >= before["totals"]["shm_bytes"]
            assert after["fleet"]["addresses"] >= before["fleet"]["addresses"]
            shop.assert_serving()

            # Each VM leaves one release for the other and comes back, until the last step.
            for vm, away in ("vm1", "host2"), ("vm11", "host0"):
                home = lab.host_of[vm]
                for destination in away, home:
                    lab.migrate(vm, destination)
                    shop.assert_serving()
            lab.verify()
            assert [each["fleet"]["reachable_hosts"] for each in hosts_of(lab)] == [HOSTS] * HOSTS
        shop.finish()

        with monkeypatch.context() as patch:
            patch.setattr(harness, "NEARWIRE", folder / "bin" / "nearwire")
            client = start_echo(lab, "vm2", "vm3")
        lab.wait_for_ring_traffic()
        client.finish()
