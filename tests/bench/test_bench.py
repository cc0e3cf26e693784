"""`nearwire bench`. These check what it reports, never how fast anything is."""

import functools
import json
import re
import shlex
import socket
import statistics
import subprocess
from pathlib import Path

import bench_helpers
import pytest
from bench_helpers import BRIEF, SMALL
from harness import BUILD

# These runs are too short for a cold start to reach rings.
rows = functools.partial(bench_helpers.rows, "--cold=false")
run = functools.partial(bench_helpers.run, "--cold=false")


def test_full_size_larkspur_has_no_wrong_reply_while_vms_migrate():
    """Two hosts of 40 VMs and 12,000 connections. A wrong byte or a lost call would fail the command."""
    times = ["--warmup", 5, "--warmup-requests", 20_000, "--seconds", 15]
    (row,) = rows("--migrations", 120, "--paths", "nearwire", "--rounds", 1, *times)
    assert row["nearwire"]["migrations"] >= 10
    assert row["nearwire"]["requests_per_second"] > 0
    assert 60 < row["nearwire"]["ring_percent"] < 88  # 85% of calls are local


def test_peak_reports_every_figure_on_every_path():
    (row,) = rows(*SMALL, *BRIEF)
    assert list(row) == ["tcp", "sockmap", "nearwire", "floor"]
    for figures in row.values():
        assert 0 < figures["requests_per_cpu_second"] <= figures["requests_per_cgroup_second"]
        assert 0 < figures["p50_us"] <= figures["p99_us"] <= figures["p99.9_us"]
        assert figures["gb_per_second"] > 0
        assert figures["page_tables_mib"] > 0
    assert row["nearwire"]["ring_percent"] > 90
    assert row["nearwire"]["shared_mib"] > row["tcp"]["shared_mib"]


@pytest.mark.parametrize(
    "scenario",
    "load mixes work locality remote migration bound neighbours small-hosts".split()
    + "step overload restarts idle memory".split(),
)
def test_larkspur_scenario_runs(scenario):
    found = rows(scenario, *SMALL, *BRIEF, "--paths", "nearwire", "--load", 40)
    assert found
    assert all(row["nearwire"] for row in found)


@pytest.mark.parametrize(
    "scenario",
    [
        ["pingpong", "--only", "by epoll"],
        ["stream", "--only", "checked stream with sendfile"],
        ["sweep", "--only", "select size=1024 threads=4"],
        ["redis"],
        ["memcached"],
        ["nginx"],
        ["pgbench"],
        ["quota", "--load", 40],
        ["chain"],
        ["grpc"],
        ["go", "--only", "http"],
        ["blocking", "--only", ": 4"],
        ["scales", "--only", "cores=2"],
    ],
    ids=lambda scenario: " ".join(map(str, scenario[::2])),
)
def test_pair_scenario_runs_on_rings(scenario):
    warmup = {"stream": 20, "sweep": 8000}.get(scenario[0], 1000)
    for row in rows(*scenario, *BRIEF, "--warmup-requests", warmup, "--paths", "nearwire"):
        assert row["nearwire"]["requests_per_second"] > 0
        assert row["nearwire"]["ring_percent"] > 50


@pytest.mark.parametrize("scenario", ["short", "connect", "upstreams", "sendfile", "go-remote", "eager"])
def test_work_that_rings_do_not_help_gets_right_answers(scenario):
    for row in rows(scenario, *BRIEF, "--paths", "nearwire"):
        assert row["nearwire"]["p50_us"] > 0


def test_splicing_gets_right_answers():
    for row in rows("sweep", "--only", "splice block size=65536", *BRIEF, "--paths", "nearwire"):
        assert row["nearwire"]["requests_per_second"] > 0


def test_an_open_loop_keeps_its_share_of_the_peak_and_a_quota_is_set_from_tcp():
    light, heavy = rows("quota", "--rounds", 1, "--seconds", 2, "--paths", "tcp", "--load", "2,8")
    assert 2 < heavy["tcp"]["requests_per_second"] / light["tcp"]["requests_per_second"] < 8
    assert light["tcp"]["quota_cores"] > 0


def test_each_vm_has_a_session_and_a_cpu_group_of_its_own_and_homes_are_single_cores():
    look = (
        "for p in $(cat /sys/fs/cgroup/{,unified/}nearwire-lab-$NEARWIRE_LAB/vm*/cgroup.procs 2>/dev/null);"
        "do echo seen $BENCH_PATH $(cut -d' ' -f6 /proc/$p/stat) $(taskset -cp $p | cut -d: -f2)"
        " $(grep -E -m1 ':cpu[,:]|^0:' /proc/$p/cgroup); done"
    )
    options = ["--load", 10, "--homes", 1, "--paths", "tcp-homes,bare,floor"]
    done = run("load", *SMALL, *BRIEF, *options, "--observe", "bash -c " + shlex.quote(look))
    assert done.returncode == 0, done.stderr
    for path in "tcp-homes", "bare", "floor":
        sessions, cpus, groups = zip(*re.findall(rf"seen {path} (\S+) (\S+) (\S+)", done.stderr))
        assert len(set(sessions)) == len(set(groups)) == 4
        assert all(each.isdigit() == (path != "bare") for each in cpus)


def test_rounds_shuffle_the_paths_and_a_variant_gets_its_own_settings():
    variant = f"starved={BUILD},budget=0"
    options = ["--rounds", 4, "--seconds", 0.2, "--seed", 1, "--paths", "nearwire", "--variant", variant]
    done = run(*SMALL, *options, "--json")
    assert done.returncode == 0, done.stderr
    paths = json.loads(done.stdout)["rows"][0]["paths"]
    assert {each["turn"] for each in paths["starved"]} == {0, 1}
    assert all(each["ring_percent"] == 0 for each in paths["starved"])
    assert all(each["ring_percent"] > 50 for each in paths["nearwire"])


def test_paths_that_take_turns_each_get_their_figures():
    [paths] = rows(*SMALL, *BRIEF, "--paths", "tcp,nearwire", "--turns", 3)
    assert all(each["requests_per_cpu_second"] > 0 < each["median_turns_p99_us"] for each in paths.values())
    assert set(paths) == {"tcp", "nearwire"} and paths["nearwire"]["ring_percent"] > 0


def test_batch_jobs_report_progress_and_their_time_is_not_the_services():
    (row,) = rows("batch", *SMALL, *BRIEF, "--paths", "tcp", "--cores", 2, "--load", 5)
    assert row["tcp"]["batch_units_per_second"] > 0
    assert row["tcp"]["cgroup_cores"] < 1


def test_the_floor_carries_calls_to_other_hosts_on_tcp():
    (row,) = rows(*SMALL, *BRIEF, "--paths", "floor", "--local-share", 0.5, "--mix", "heavy")
    assert row["floor"]["requests_per_second"] > 0


def test_the_curve_can_be_plotted():
    done = run("curve", *SMALL, *BRIEF, "--paths", "tcp,bare", "--load", "10,40", "--json")
    assert done.returncode == 0, done.stderr
    script = Path(__file__).parents[2] / "tools/bench/plot_curve.py"
    picture = subprocess.check_output([script], input=done.stdout, text=True)
    assert all(text in picture for text in ("<svg", "Cores used", "p99", "Plain TCP", "bare"))


def test_many_rounds_give_a_median_ratio():
    done = run("redis", "--paths", "tcp,nearwire", "--rounds", 6, "--seconds", 0.1, "--json")
    assert done.returncode == 0, done.stderr
    paths = json.loads(done.stdout)["rows"][0]["paths"]
    pairs = zip(paths["nearwire"], paths["tcp"])
    ratios = [own["requests_per_cpu_second"] / tcp["requests_per_cpu_second"] for own, tcp in pairs]
    shown = re.search(r"^ +over tcp .*x \((.*)\)", done.stderr, re.MULTILINE)[1]
    assert float(shown) == pytest.approx(statistics.median(ratios), abs=0.01, rel=0.01)


def test_a_splicing_proxy_takes_tcp_and_a_copying_one_uses_rings():
    options = ["--rounds", 1, "--seconds", 3, "--paths", "nearwire"]
    splicing, copying = rows("stream", "--only", "HAProxy", *options)
    assert splicing["nearwire"]["ring_percent"] < 5
    assert copying["nearwire"]["ring_percent"] > 0  # It takes TCP whenever it has outrun its reader.


def test_the_asker_notices_a_wrong_answer():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        argv = [BUILD / "lib/nearwire/asker", "--address=127.0.0.1", f"--port={listener.getsockname()[1]}"]
        with subprocess.Popen(argv, stderr=subprocess.PIPE, text=True) as asker, listener.accept()[0] as peer:
            peer.sendall(peer.recv(64, socket.MSG_WAITALL))  # The right reply differs from the request.
            assert "wrong bytes" in asker.communicate(timeout=30)[1]
            assert asker.returncode == 1


@pytest.mark.parametrize(
    "args, message",
    [
        (["nonsense"], "no scenario 'nonsense'"),
        (["--cpus", "3-1"], "not a list of CPUs"),
        (["--cpus", "1000"], "may not use CPU 1000"),
        (["--hosts", 1, "--migrations", 10], "at least 2 hosts"),
        (["locality", "--paths", "sockmap"], "leave nothing"),
        (["--paths", "udp"], "udp"),
        (["--variant", "old"], "not of the form"),
        (["--variant", "old=/nowhere"], "/nowhere has no bin/nearwire"),
        (["--variant", "tcp="], "name of another path"),
    ],
)
def test_bad_arguments_are_named(args, message):
    done = run(*args)
    assert done.returncode != 0
    assert message in done.stderr


def test_a_cold_start_is_measured_beside_the_steady_state():
    options = ["--paths", "nearwire", "--tcp-peak", 2000, "--load", 40, "--cold"]
    (row,) = rows("load", *SMALL, *BRIEF, *options)
    assert row["nearwire"]["cold_requests_per_cpu_second"] > 0 < row["nearwire"]["requests_per_cpu_second"]
    assert row["nearwire"]["most_pairings_per_second"] > 0


def test_a_start_is_cold_by_default_and_each_tail_has_its_stolen_time():
    options = ["--vms", 4, "--connections", 60, "--paths", "tcp", "--tcp-peak", 2000, "--load", 40]
    (row,) = bench_helpers.rows("load", *BRIEF, *options)
    assert row["tcp"]["cold_p99_us"] > 0 <= row["tcp"]["cold_stolen_cores"]
    (row,) = rows("sweep", "--only", "read block size=1 ", *BRIEF, "--paths", "sockmap")
    assert row["sockmap"]["p99_us"] > 0 <= row["sockmap"]["stolen_cores"]


def test_a_path_that_a_case_cannot_take_is_named():
    done = run("restarts", "--paths", "sockmap")
    assert "Larkspur cannot run on sockmap" in done.stderr
