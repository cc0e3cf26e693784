"""A lightly loaded service gets a home core, never meets it, and loses it whenever it must."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import PYTHON, wait_until

SERVICE = Path(__file__).with_name("service.py")
PORT = 7000
CORES = os.sched_getaffinity(0)
AS_STARTED = (CORES, os.SCHED_OTHER)


def seen_from_outside(process):
    return os.sched_getaffinity(process.pid), os.sched_getscheduler(process.pid)


def await_home(process):
    return wait_until(lambda: len(home := os.sched_getaffinity(process.pid)) == 1 and home, "a home")


def await_release(process):
    wait_until(lambda: seen_from_outside(process) == AS_STARTED, "the home to end", timeout=10)


def holds_for(seconds, condition):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        assert condition()
        time.sleep(0.01)


def ask(server, expression):
    print(expression, file=server.stdin, flush=True)
    return server.stdout.readline().strip()


def start_pair(lab):
    server = lab.serve("vm0", PORT, PYTHON, SERVICE, PORT, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    lab.start("vm1", PYTHON, SERVICE, PORT, lab.addr("vm0"), stdin=subprocess.PIPE)
    lab.wait_for_ring_traffic()
    return server


def agent_status(lab):
    status = lab.cli("status", "--json", "--state-dir", lab.state_folder("host0"))
    return json.loads(status.stdout)["hosts"][0]


@pytest.fixture
def server(lab):
    server = start_pair(lab)
    await_home(server)
    return server


def test_the_program_its_children_and_its_threads_never_meet_a_home(lab, server):
    own_cores = Path("/proc/self/status").read_text().split("Cpus_allowed_list:")[1].split()[0]
    as_started = str((sorted(CORES), os.SCHED_OTHER))
    views = {"own_view": as_started, "childs_view": as_started, "new_threads_view": own_cores}
    for view, expected in views.items():
        await_home(server)
        assert ask(server, f"{view}()") == expected
    wait_until(lambda: agent_status(lab)["home_cores"] == sorted(await_home(server)), "status to agree")


@pytest.mark.parametrize("who", ["operator", "program"])
def test_an_affinity_that_someone_sets_stands(lab, server, who):
    chosen = {min(CORES - await_home(server))}
    if who == "operator":
        os.sched_setaffinity(server.pid, chosen)
    else:
        ask(server, f"os.sched_setaffinity(0, {chosen})")
    holds_for(1.5, lambda: os.sched_getaffinity(server.pid) == chosen)
    lab.migrate("vm0", "host1")
    assert ask(server, "own_view()") == str((sorted(chosen), os.SCHED_OTHER))


def test_a_home_lies_within_the_operators_cores(server):
    chosen = set(sorted(CORES)[-2:])
    os.sched_setaffinity(server.pid, chosen)
    assert await_home(server) < chosen
    assert ask(server, "own_view()") == str((sorted(chosen), os.SCHED_OTHER))


def test_a_home_ends_when_the_vm_leaves(lab, server):
    lab.migrate("vm0", "host1")
    await_release(server)


def test_a_home_ends_when_the_agent_falls_silent(lab, server):
    status = agent_status(lab)
    agents = status["pid"], status["worker_pid"]
    try:
        for process in agents:
            os.kill(process, signal.SIGSTOP)
        await_release(server)
    finally:
        for process in reversed(agents):
            os.kill(process, signal.SIGCONT)
    await_home(server)


def test_a_long_computation_is_released_without_making_a_call(server):
    print("compute_for_ever()", file=server.stdin, flush=True)
    await_release(server)


def test_that_release_spares_a_thread_that_the_program_pinned_to_the_same_core(server):
    threads = json.loads(ask(server, "pin_a_thread_to_each_core()"))
    await_home(server)
    print("compute_for_ever()", file=server.stdin, flush=True)
    await_release(server)
    pinned = [{core} for core in sorted(CORES)]
    holds_for(0.3, lambda: [os.sched_getaffinity(each) for each in threads] == pinned)


def test_one_setting_turns_homes_off(make_lab):
    lab = make_lab(1, 2, up_args=["--set", "homes=false"])
    server = start_pair(lab)
    holds_for(1.5, lambda: seen_from_outside(server) == AS_STARTED)
