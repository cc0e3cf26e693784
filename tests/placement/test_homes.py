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
BLOCKING = {"BLOCKING": "1"}


class PolicyUndone(Exception):
    pass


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


def start_pair(lab, env=None):
    """Returns the server, and its client."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    server = lab.serve("vm0", PORT, PYTHON, SERVICE, PORT, env=env, **pipes)
    client = lab.start("vm1", PYTHON, SERVICE, PORT, lab.addr("vm0"), env=env, **pipes)
    lab.wait_for_ring_traffic()
    return server, client


def agent_status(lab):
    status = lab.cli("status", "--json", "--state-dir", lab.state_folder("host0"))
    return json.loads(status.stdout)["hosts"][0]


@pytest.fixture
def server(lab):
    server, _ = start_pair(lab)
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


@pytest.mark.xfail(reason="the kernel does not say who set a policy", strict=True, raises=PolicyUndone)
def test_an_operators_batch_policy_stands(lab, server):
    wait_until(lambda: os.sched_getscheduler(server.pid) == os.SCHED_BATCH, "the home's policy")
    os.sched_setscheduler(server.pid, os.SCHED_BATCH, os.sched_param(0))
    if ask(server, "own_view()") != str((sorted(CORES), os.SCHED_BATCH)):
        raise PolicyUndone


def test_a_home_lies_within_the_operators_cores(server):
    # Nobody gets a home among cores that are all busy, so the operator leaves as many as can be.
    chosen = CORES - await_home(server) if len(CORES) > 2 else CORES
    os.sched_setaffinity(server.pid, chosen)
    assert await_home(server) < chosen
    assert ask(server, "own_view()") == str((sorted(chosen), os.SCHED_OTHER))


def test_the_agent_keeps_off_the_homes_while_that_leaves_it_two_cores(lab, server):
    worker = agent_status(lab)["worker_pid"]

    def keeps_off():
        others = CORES - set(agent_status(lab)["home_cores"])
        return others < CORES and os.sched_getaffinity(worker) == (others if len(others) >= 2 else CORES)

    wait_until(keeps_off, "the agent to move")
    lab.migrate("vm0", "host1")
    wait_until(lambda: os.sched_getaffinity(worker) == CORES, "the agent to come back")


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


@pytest.mark.parametrize("env", [None, BLOCKING], ids=["loop", "blocking"])
def test_one_setting_turns_homes_off(make_lab, env):
    lab = make_lab(1, 2, up_args=["--set", "homes=false"])
    server, _ = start_pair(lab, env)
    holds_for(1.5, lambda: seen_from_outside(server) == AS_STARTED)


def await_seat(server, client):
    """Homes would give two such busy processes a core each."""

    def shared_core():
        cores = os.sched_getaffinity(server.pid)
        return len(cores) == 1 and cores == os.sched_getaffinity(client.pid) and cores

    return wait_until(shared_core, "a seat")


@pytest.fixture
def seated(lab):
    pair = start_pair(lab, BLOCKING)
    await_seat(*pair)
    return pair


def test_blocking_threads_that_take_turns_share_a_core_and_never_meet_it(seated):
    for view in "own_view", "childs_view":
        await_seat(*seated)
        assert ask(seated[0], f"{view}()") == str((sorted(CORES), os.SCHED_OTHER))


def test_a_seat_yields_to_an_operator(seated):
    chosen = {min(CORES - await_seat(*seated))}
    os.sched_setaffinity(seated[0].pid, chosen)
    wait_until(lambda: seen_from_outside(seated[0]) == (chosen, os.SCHED_OTHER), "the seat to end")
    assert ask(seated[0], "own_view()") == str((sorted(chosen), os.SCHED_OTHER))


def test_a_seat_ends_for_a_thread_that_computes_and_for_its_idle_peer(seated):
    print("compute_for_ever()", file=seated[0].stdin, flush=True)
    for process in seated:
        await_release(process)


def test_a_seat_ends_when_the_vm_leaves(lab, seated):
    lab.migrate("vm0", "host1")
    for process in seated:
        await_release(process)
