"""The dense host and the faults, at a small size. These check what is reported, never how fast."""

import pytest
from bench_helpers import BRIEF, rows, run
from harness import NEARWIRE

SMALL = ["--vms", 10, "--connections", 300, "--concurrency", 16, "--warmup", 0, "--tcp-peak", 1000]
WARM = ["--cold=false", "--warmup-requests", 300]


def test_a_dense_host_keeps_replacing_services_and_connections():
    changing = ["--lifetime", 1, "--shift", 0.5, "--replacements", 2000]
    loaded, peak = rows("dense", *SMALL, *BRIEF, *changing, "--paths", "nearwire")
    assert loaded["nearwire"]["replacements"] > 0
    assert loaded["nearwire"]["cold_requests_per_cpu_second"] > 0
    assert peak["nearwire"]["requests_per_second"] > 0


def test_a_dense_host_is_compared_with_sockmap():
    (row,) = rows("dense", *SMALL, *BRIEF, *WARM, "--load", 40, "--lifetime", 1, "--replacements", 2000)
    assert list(row) == ["tcp", "sockmap", "nearwire"]
    assert row["sockmap"]["requests_per_second"] > 0


def test_a_wrong_message_that_only_a_service_sees_fails_the_run():
    send = f"exec 3<>/dev/tcp/10.1.0.10/7400; echo {'x' * 64} >&3; cat <&3"
    observe = f"{NEARWIRE} lab exec --plain vm0 -- bash -c '{send}' || true"
    options = ["--replacements", 0, "--load", 40, "--paths", "tcp", "--observe", observe]
    done = run("dense", *SMALL, *BRIEF, *WARM, *options)
    assert done.returncode != 0
    assert "larkspur in vm9 got a wrong message" in done.stderr


def test_commands_and_a_drain_are_timed():
    commands, drain = rows("dense-commands", *SMALL, *BRIEF, *WARM, "--paths", "nearwire")
    assert all(commands["nearwire"][f"{name}_ms"] > 0 for name in ("vm_add", "vm_depart", "status", "ss"))
    assert commands["nearwire"]["failed_commands"] == drain["nearwire"]["failed_commands"] == 0
    assert drain["nearwire"]["drain_ms"] > 0


def test_pairings_are_counted():
    (row,) = rows("pairing", *SMALL, *BRIEF, "--paths", "nearwire")
    assert row["nearwire"]["most_pairings_per_second"] > 0


def test_every_fault_is_caused_and_watched():
    found = rows("faults", *SMALL, *WARM, "--rounds", 1, "--seconds", 0.1, "--settle", 0)
    assert len(found) == 10
    assert all(row["nearwire"]["worst_seconds_p99_us"] > 0 for row in found)


@pytest.mark.parametrize("scenario", ["dense", "faults"])
def test_clients_must_retry_where_calls_are_lost(scenario):
    done = run(scenario, *SMALL, *WARM, "--timeout-ms", 0)
    assert done.returncode != 0
    assert "a --timeout-ms" in done.stderr
