import json

import pytest
from harness import NEARWIRE, wait_until
from real_host import run


def examine(*options, under=(), env=None):
    done = run(*under, NEARWIRE, "doctor", "--json", *options, check=False, env=env)
    report = json.loads(done.stdout)
    assert report["ok"] == (done.returncode == 0)
    return report["ok"], {finding["check"]: finding for finding in report["checks"]}


def test_a_working_lab_passes_and_a_partition_shows(lab):
    ok, checks = examine(env=lab.env)
    assert ok and checks["agent"]["outcome"] == checks["process-access"]["outcome"] == "ok"
    lab.cli("lab", "partition", "host0")
    wait_until(lambda: "cannot reach" in examine(env=lab.env)[1]["fleet"]["detail"], "the partition to show")
    lab.cli("lab", "heal", "host0")
    wait_until(lambda: examine(env=lab.env)[1]["silences"]["outcome"] == "warning", "the silence to show")
    assert "patient" in examine(env=lab.env)[1]["silences"]["fix"]


def test_a_missing_capability_is_named_with_a_fix():
    ok, checks = examine(under=["setpriv", "--bounding-set", "-net_admin"])
    assert not ok
    assert "CAP_NET_ADMIN" in checks["privileges"]["detail"] and checks["privileges"]["fix"]


def test_a_low_limit_is_a_warning():
    ok, checks = examine(under=["prlimit", "--nofile=1024:1024"])
    assert ok and checks["descriptors"]["outcome"] == "warning"


@pytest.mark.parametrize(
    "text, key, mode, complaint",
    [
        ("budgett = 1", "k" * 32, 0o600, "budgett"),
        ('fleet.listen = "0.0.0.0:1"', "k" * 32, 0o600, "fleet.listen"),
        ('fleet.peers = ["10.0.0.1:1"]', "k" * 32, 0o600, "fleet.listen"),
        ('fleet.listen = "10.0.0.1:1"', "short", 0o600, "needs 32"),
        ('fleet.listen = "10.0.0.1:1"', "k" * 32, 0o644, "chmod 600"),
    ],
)
def test_a_bad_configuration_fails(folder, text, key, mode, complaint):
    (folder / "key").write_text(key)
    (folder / "key").chmod(mode)
    (folder / "agent.toml").write_text(f'{text}\nfleet.key_file = "{folder / "key"}"\n')
    ok, checks = examine("--config", folder / "agent.toml")
    assert not ok and complaint in checks["configuration"]["detail"]
