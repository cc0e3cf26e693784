"""`nearwire trial` on a live host. trial_test.cpp checks its arithmetic, so nothing here judges speed."""

import json
from pathlib import Path
from subprocess import PIPE

import pytest
from harness import NEARWIRE, PYTHON, Process, wait_until
from prometheus_client.parser import text_string_to_metric_families
from talk import PORT

TALK = (PYTHON, Path(__file__).with_name("talk.py"))
SHORT = ("--minutes", "0.2", "--turn", "3")


@pytest.fixture
def lab(make_lab):
    lab = make_lab(1, 3)
    lab.serve("vm1", PORT, *TALK, "serve")
    lab.client = lab.start("vm0", *TALK, "pace", lab.addr("vm1"), 1000, 2000, stdin=PIPE)
    lab.wait_for_ring_traffic()
    return lab


def host(lab):
    return json.loads(lab.cli("status", "--json").stdout)["hosts"][0]


def paths(lab):
    return [each["path"] for each in json.loads(lab.cli("ss", "--json", "vm0").stdout)]


def test_it_measures_each_service_and_status_shows_the_result(lab):
    def has_figures():
        results.append(json.loads(lab.cli("trial", *SHORT, "--json").stdout))
        services = {each["name"]: each for each in results[-1]["services"]}
        return services["vm1"]["reply_p99"] and services["vm1"]["cpu"] and services["vm1"]["ring_share"] > 0.5

    results, before = [], lab.totals()
    wait_until(has_figures, "a trial in which the programs got to run", 200)
    client, server = results[-1]["services"]
    assert (client["name"], client["reply_p50"]) == ("vm0", None)
    assert 0 < server["reply_p50"]["without"] <= server["reply_p99"]["without"]
    assert lab.totals()["tcp_bytes"] > before["tcp_bytes"]
    assert host(lab)["trial"] == results[-1] and not host(lab)["on_tcp_for_trial"]

    lab.cli("agent", "reload")
    assert "Nearwire changes this host's CPU time by" in lab.cli("status").stdout
    families = text_string_to_metric_families(lab.cli("status", "--prometheus").stdout)
    samples = {each.name: each.samples[0] for each in families}
    assert samples["nearwire_trial_cpu_change_ratio"].value == results[-1]["host"]["cpu"]["change"]
    assert samples["nearwire_trial_service_reply_p99_change_ratio"].labels["service"] == "vm1"
    lab.wait_for_ring_traffic()
    lab.client.finish()


def test_a_killed_trial_leaves_the_host_on_rings(lab):
    trial = Process([NEARWIRE, "trial", "--minutes", "2", "--turn", "5"], env=lab.env)
    try:
        wait_until(lambda: host(lab)["on_tcp_for_trial"] and paths(lab) == ["tcp"], "a turn on TCP", 120)
        assert "Turn 2 of 24, on TCP" in trial.output() and not host(lab)["drained"]
        assert "another trial" in lab.cli("trial", *SHORT, check=False).stderr
    finally:
        trial.kill_group()
    wait_until(lambda: paths(lab) == ["shm"], "rings", 120)
    assert "trial" not in host(lab)
    lab.client.finish()


def test_an_operators_drain_ends_it_and_stays(lab):
    trial = Process([NEARWIRE, "trial", "--minutes", "5", "--turn", "1"], env=lab.env)
    try:
        trial.wait_for_output("on TCP", 60)
        lab.cli("agent", "drain")
        assert trial.wait(60) == 1 and "the host is drained" in trial.output()
    finally:
        trial.kill_group()
    wait_until(lambda: not host(lab)["on_tcp_for_trial"], "the trial's turn to lapse")
    assert host(lab)["drained"] and paths(lab) == ["tcp"]


def test_bad_input_gets_a_clear_error(make_lab):
    lab = make_lab(2, 1)
    for words, error in (
        (["--minutes", "1"], "a trial needs four turns"),
        (["--turn", "0"], "not in range"),
        ([], "choose it with --state-dir"),
        (["--state-dir", lab.state_folder("host0")], "nothing to try"),
    ):
        refused = lab.cli("trial", *words, check=False)
        assert refused.returncode != 0 and error in refused.stderr, refused.stderr
