"""`nearwire traffic` shows known traffic, on each path."""

import json
import subprocess
from pathlib import Path

import pytest
import talk
from harness import NEARWIRE, PYTHON, wait_until

TALK = (PYTHON, Path(talk.__file__))
# The size of each message, the questions a second, and then any limit on a connection's questions.
LOADS = {
    ("vm0", "vm1", ""): (3000, 100),
    ("vm0", "vm2", "unseen"): (1000, 50, 1),
    ("vm2", "vm1", "not_under_nearwire"): (300, 50),
    ("vm1", "vm3", "remote"): (500, 100),
    ("vm4", "vm1", "unseen"): (400, 50, 1),
}


@pytest.fixture
def lab(make_lab):
    lab = make_lab(2, 3, up_args=["--set", "metrics.listen=:9740"])
    for vm in "vm1", "vm2", "vm3":
        lab.serve(vm, talk.PORT, *TALK, "serve")
    callers = [
        lab.start(vm, *TALK, "pace", lab.addr(peer), *load, stdin=subprocess.PIPE, plain="not" in reason)
        for (vm, peer, reason), load in LOADS.items()
    ]
    for caller in callers:
        caller.wait_for_output("going")
    return lab


def pairs_in(view):
    return {(each["client"], each["server"], each["reason_code"]): each for each in view["pairs"]}


def is_as_offered(view):
    """A caller that has had to wait for a core catches up in a burst, so not every sample is."""
    print(view["pairs"])
    pairs = pairs_in(view)
    return all(
        key in pairs and pairs[key]["bytes_per_second"] == pytest.approx(2 * size * rate, rel=0.1)
        for key, (size, rate, *_) in LOADS.items()
    )


def test_each_pair_has_its_path_port_and_rate(lab, tmp_path):
    def steady_view():
        view = json.loads(lab.cli("traffic", "--json", "--seconds", 2).stdout)
        return is_as_offered(view) and view

    view = wait_until(steady_view, "a sample of the steady load", 120)
    pairs = pairs_in(view)
    for key, (size, _, *limit) in LOADS.items():
        pair = pairs.pop(key)
        assert (pair["port"], pair["path"]) == (talk.PORT, "tcp" if key[2] else "shm")
        assert (pair["connections_per_second"] > 0) == bool(limit)
        if not limit:
            assert pair["bytes_per_second"] / pair["messages_per_second"] == pytest.approx(size, rel=0.05)
    assert sum(each["bytes_per_second"] for each in pairs.values()) < 100_000
    assert {vm["name"]: vm["host"] for vm in view["vms"]} == lab.host_of
    assert "python3" in view["vms"][0]["usage"]["programs"] and view["vms"][0]["usage"]["memory_bytes"] > 1e6
    shares = {each["name"]: each["shm_share"] for each in view["services"]}
    assert shares["vm1"] > 0 == shares["vm5"] == shares["vm4"]

    (tmp_path / "view.json").write_text(json.dumps(view))
    assert json.loads(lab.cli("traffic", "--json", "--from", tmp_path / "view.json").stdout) == view
    table = map(str.split, lab.cli("traffic", "--from", tmp_path / "view.json").stdout.splitlines())
    assert ["vm1", "vm3", "7000", "tcp", "remote"] in [row[:3] + row[-2:] for row in table]


def test_one_host_asks_the_fleet_and_names_a_host_that_is_silent(lab):
    netns = lab.state_folder("host0").parents[1] / "netns/host0"

    def on_host0(*options):
        command = ["nsenter", f"--net={netns}", NEARWIRE, "traffic", "--json", "--seconds", "0.5", *options]
        done = subprocess.run(command, capture_output=True, text=True)
        return json.loads(done.stdout or "null"), done.stderr

    def sees_both():
        view, _ = on_host0("--fleet", "--state-dir", lab.state_folder("host0"))
        return view and not view["silent_hosts"] and ("vm4", "vm1", "unseen") in pairs_in(view)

    wait_until(sees_both, "a view of both hosts", 60)
    view, complaints = on_host0("--hosts", "127.0.0.1:9740,127.0.0.1:9")
    assert [host["name"] for host in view["hosts"]] == ["host0"]
    assert view["silent_hosts"] == [{"name": "127.0.0.1:9", "error": "Connection refused"}]
    assert "127.0.0.1:9 is left out" in complaints
    view, complaints = on_host0("--hosts", "127.0.0.1:9")
    assert view is None and "no host answered" in complaints
