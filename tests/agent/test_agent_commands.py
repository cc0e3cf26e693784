"""The agent's command line, control socket, metrics and service manager."""

import json
import os
import shutil
import signal
import socket

import pytest
from agent_helpers import LoneAgent
from harness import BUILD, PYTHON, wait_until
from prometheus_client.parser import text_string_to_metric_families

ADD = ["vm", "add", "--netns"]


@pytest.fixture
def agent(folder):
    with LoneAgent(folder, "--set", "metrics.listen=127.0.0.1:9740") as running:
        for name in "ab":
            running.run("ip", "netns", "add", name)
        running.cli(*ADD, "/run/netns/a", "a", "--address", "10.0.0.1", "--incarnation", 5)
        yield running


def test_mistakes_are_named_and_change_nothing(agent):
    before = agent.status()["vms"]
    for args, complaint in [
        ([*ADD, "/run/netns/none", "b", "--address", "10.0.0.2"], "No such file"),
        ([*ADD, "/etc/passwd", "b", "--address", "10.0.0.2"], "not a network namespace"),
        ([*ADD, "/run/netns/b", "b", "--address", "10.0.0.2/33"], "10.0.0.2/33"),
        ([*ADD, "/run/netns/b", "b", "--address", "10.0.0.1"], "belongs to a"),
        ([*ADD, "/run/netns/a", "b", "--address", "10.0.0.2"], "already registered as a"),
        ([*ADD, "/run/netns/b", "a", "--address", "10.0.0.1", "--incarnation", 4], "newer than 4"),
        ([*ADD, "/run/netns/b", "b" * 128, "--address", "10.0.0.2"], "up to 127 bytes"),
        ([*ADD, "/run/netns/b", "b"], "--address"),
        (["vm", "depart", "b"], "no VM named b"),
        (["vm", "arrive", "b"], "no VM named b"),
        (["statsu"], "statsu"),
        (["vm", "departt", "a"], "departt"),
        (["ss", "b"], "no VM named b"),
        (["agent", "budget", "lots"], "not a size"),
        (["agent", "tcp"], "--vm or --port"),
        (["agent"], "another agent is running"),
        (["agent", "--config", "/none.toml"], "/none.toml"),
        (["agent", "--state-dir", "/run/second", "--set", "metrics.listen=127.0.0.1:9740"], "in use"),
        (["status", "--state-dir", "/run/none"], "no agent is running"),
    ]:
        done = agent.cli(*args, check=False)
        assert done.returncode != 0 and complaint in done.stderr, (args, done.stderr)
    assert agent.status()["vms"] == before


def test_no_add_ends_a_departure(agent):
    agent.cli("vm", "depart", "a")
    agent.cli(*ADD, "/run/netns/a", "a", "--address", "10.0.0.9")
    refused = agent.cli(*ADD, "/run/netns/a", "a", "--address", "10.0.0.9", "--tenant", "other", check=False)
    assert "is departing" in refused.stderr
    agent.cli("agent", "leave")
    assert [(vm["state"], vm["addresses"]) for vm in agent.status()["vms"]] == [("departed", ["10.0.0.9"])]
    agent.cli("vm", "arrive", "a")
    assert [vm["state"] for vm in agent.status()["vms"]] == ["present"]


def test_leave_holds_no_deleted_namespace_and_can_be_undone(folder):
    with LoneAgent(folder, "--set", "discovery.enabled=true") as agent:
        for name in "ab":
            agent.run("ip", "netns", "add", name)
        agent.run("ip", "link", "add", "outside", "type", "veth", "peer", "inside", "netns", "b")
        wait_until(lambda: len(agent.status()["vms"]) == 2, "both VMs")
        agent.cli("agent", "leave")
        agent.run("ip", "netns", "delete", "b")
        wait_until(lambda: "outside" not in agent.run("ip", "link").stdout, "the namespace to end")
        assert not agent.status()["vms"]
        agent.cli("agent", "leave", "--undo")
        assert [vm["name"] for vm in agent.status()["vms"]] == ["a"]


def test_a_switch_for_a_vm_that_is_not_here_holds_with_a_warning(agent):
    warning = agent.cli("agent", "tcp", "--vm", "a", "bb").stderr
    assert "no VM named bb" in warning and "no VM named a" not in warning
    assert agent.status()["tcp_vms"] == ["a", "bb"]


def test_bad_requests_get_errors(agent, folder):
    assert (folder / "state/control.sock").stat().st_mode & 0o077 == 0
    with socket.socket(socket.AF_UNIX) as control:
        control.connect(str(folder / "state/control.sock"))
        answers = control.makefile()
        for request in [b"", b"\xff", b"[]", b"[" * 30000 + b"]" * 30000,
                        b'{"version": 99, "command": "status"}', b'{"version": 1, "command": "new"}',
                        b'{"version": 1, "command": "depart", "name": 1}']:
            control.sendall(request + b"\n")
            assert "error" in json.loads(answers.readline())
        control.sendall(b'{"version": 1, "command": "status", "from_a_later_version": true}\n')
        assert json.loads(answers.readline())["result"]["restarts"] == 0


def test_a_bad_field_is_named_and_the_last_line_needs_no_end(agent, folder):
    with socket.socket(socket.AF_UNIX) as control:
        control.connect(str(folder / "state/control.sock"))
        control.sendall(b'{"version": 1, "command": "remove", "name": "a", "crashed": "true"}\r\n')
        control.sendall(b'{"version": 1, "command": "drain"}')
        control.shutdown(socket.SHUT_WR)
        refusal, _ = map(json.loads, control.makefile())
    assert '"crashed" must be of the type boolean' in refusal["error"]
    assert agent.status()["drained"]


def test_metrics_parse_and_names_stay_text(agent):
    name = 'b"\\{é} $(x)'
    agent.cli(*ADD, "/run/netns/b", name, "--address", "10.0.0.2")
    fetch = "import urllib.request as u; print(u.build_opener(u.ProxyHandler({})).open(%r).read().decode())"
    served = agent.run(PYTHON, "-c", fetch % "http://127.0.0.1:9740/metrics").stdout
    for text in [served, agent.cli("status", "--prometheus").stdout]:
        samples = {(sample.name, sample.labels.get("vm")): sample.value
                   for family in text_string_to_metric_families(text) for sample in family.samples}
        assert samples["nearwire_budget_bytes", None] == 256 << 20
        assert samples["nearwire_vm_shm_bytes_total", name] == 0
    assert name in [json.loads(line).get("name") for line in agent.process.output().splitlines()]


def test_reload_takes_a_new_program_and_only_a_good_configuration(folder):
    program, config = folder / "nearwire", folder / "agent.toml"
    shutil.copy(BUILD / "lib/nearwire/nearwire", program)
    config.write_text('budget = "1MiB"')
    with LoneAgent(folder, "--config", config, program=program) as agent:
        config.write_text('budget = "much"')
        assert "agent.toml:1: budget" in agent.cli("agent", "reload", check=False).stderr
        config.write_text('budget = "2MiB"\nmetrics.listen = "192.0.2.1:1"')
        assert "could not start" in agent.cli("agent", "reload", check=False).stderr
        assert agent.status()["budget_bytes"] == 1 << 20

        config.write_text('budget = "2MiB"')
        program.unlink()
        shutil.copy(BUILD / "lib/nearwire/nearwire", program)
        agent.cli("agent", "reload")
        assert agent.status()["budget_bytes"] == 2 << 20
        assert os.path.samefile(f"/proc/{agent.status()['worker_pid']}/exe", program)


def test_a_reload_ends_nothing_for_a_program_that_does_not_work(folder):
    program = folder / "nearwire"
    shutil.copy(BUILD / "lib/nearwire/nearwire", program)
    with LoneAgent(folder, program=program) as agent:
        program.unlink()
        assert "cannot run" in agent.cli("agent", "reload", check=False).stderr
        shutil.copy("/usr/bin/false", program)
        assert "does not work" in agent.cli("agent", "reload", check=False).stderr
        agent.process.send_signal(signal.SIGHUP)
        wait_until(lambda: agent.process.output().count("reload_refused") == 3, "the third refusal")
        assert agent.status()["restarts"] == 0


def test_a_worker_that_replaces_a_dead_one_needs_neither_the_files_nor_the_metrics_address(folder):
    config, key = folder / "agent.toml", folder / "key"
    key.write_bytes(b"k" * 32)
    key.chmod(0o600)
    fleet = f'fleet.listen = "127.0.0.1:7946"\nfleet.key_file = "{key}"\n'
    config.write_text(fleet)
    with LoneAgent(folder, "--config", config) as agent:
        agent.run("ip", "address", "add", "192.0.2.1/32", "dev", "lo")
        config.write_text(fleet + 'metrics.listen = "192.0.2.1:9740"\nbudget = "2MiB"')
        agent.cli("agent", "reload")
        agent.run("ip", "address", "delete", "192.0.2.1/32", "dev", "lo")
        config.write_text(fleet + 'budget = "3MiB"')
        key.unlink()
        os.kill(agent.status()["worker_pid"], signal.SIGKILL)
        agent.process.wait_for_output("metrics_not_served")
        assert agent.status()["budget_bytes"] == 2 << 20


def test_the_service_manager_hears_of_readiness_health_and_stopping(folder):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(folder / "notify"))
        manager.settimeout(20)
        with LoneAgent(folder, env={"NOTIFY_SOCKET": str(folder / "notify")}) as agent:
            assert [manager.recv(99) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]
            agent.process.send_signal(signal.SIGTERM)
            wait_until(lambda: manager.recv(99) == b"STOPPING=1", "STOPPING")
            agent.process.finish()


def test_a_new_agent_takes_over_from_one_that_was_killed_whole(agent, folder):
    holder = agent.start("unshare", "--net", "sh", "-c", "echo in; exec sleep 600")
    holder.wait_for_output("in")
    incarnation = int(agent.cli(*ADD, f"/proc/{holder.pid}/ns/net", "c", "--address", "10.0.0.3").stdout)
    agent.process.kill()
    with LoneAgent(folder) as successor:
        # The path of "a" means nothing in the successor's mount namespace.
        assert [(vm["name"], vm["incarnation"]) for vm in successor.status()["vms"]] == [("c", incarnation)]
