"""A lightly loaded service gets a home core, never meets it, and loses it whenever it must."""

import contextlib
import ctypes
import json
import os
import select
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest
from harness import BUILD, PYTHON, skip_for_want_of, wait_until
from policies import policy_of

SERVICE = Path(__file__).with_name("service.py")
PORT = 7000
CORES = os.sched_getaffinity(0)
AS_STARTED = (CORES, os.SCHED_OTHER)
BLOCKING = {"BLOCKING": "1", "NEARWIRE_SPIN": "0"}  # a thread that yields to its peer needs no seat
CLONE_NEWNS = 0x20000
CPU_GROUPS = Path("/sys/fs/cgroup/cpu")


class PolicyUndone(Exception):
    pass


class HomeKept(Exception):
    pass


@pytest.fixture(scope="module")
def proc_stat(tmp_path_factory):
    """A file that these tests' agents see as /proc/stat."""
    with open(tmp_path_factory.mktemp("proc") / "stat", "w") as file:
        assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
        subprocess.run(["mount", "--make-rslave", "/"], check=True)
        subprocess.run(["mount", "--bind", file.name, "/proc/stat"], check=True)
        yield file.fileno()
        subprocess.run(["umount", "--lazy", "/proc/stat"], check=True)


@pytest.fixture(autouse=True)
def machine_is_busy(proc_stat):
    """Nobody gets a home on busy cores. So every core seems idle, until this event is set."""
    is_busy = threading.Event()

    def count_idle_time():
        while not is_busy.wait(0.05):
            # Fast enough to make up for any time that this thread has to wait.
            lines = [f"cpu{core} 0 0 0 {time.monotonic_ns():20} 0 0 0 0\n" for core in ["", *CORES]]
            os.pwrite(proc_stat, "".join(lines).encode(), 0)

    counter = threading.Thread(target=count_idle_time)
    counter.start()
    yield is_busy
    is_busy.set()
    counter.join()


@pytest.fixture(autouse=True, scope="module")
def precedence():
    """A seat needs quick turns, and a home ends if they are late."""
    if not CPU_GROUPS.exists():  # with cgroup v2 alone, the lab chooses its programs' groups
        yield
        return
    group = CPU_GROUPS / f"nearwire-homes-{os.getpid()}"
    group.mkdir()
    (group / "cpu.shares").write_text("100000")
    (group / "cgroup.procs").write_text("0")
    yield
    remove_group(group)


def remove_group(group):
    for member in (group / "cgroup.procs").read_text().split():
        with contextlib.suppress(ProcessLookupError):
            (group.parent / "cgroup.procs").write_text(member)

    def is_removed():
        with contextlib.suppress(OSError):  # while a member is still ending
            group.rmdir()
        return not group.exists()

    wait_until(is_removed, "an empty cgroup")


def seen_from_outside(process):
    return os.sched_getaffinity(process.pid), os.sched_getscheduler(process.pid)


def await_home(process):
    return wait_until(lambda: len(home := os.sched_getaffinity(process.pid)) == 1 and home, "a home")


def state_of(process):
    return Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[0]


def stop_traffic(server):
    server.client.send_signal(signal.SIGSTOP)
    wait_until(lambda: state_of(server.client) == "T" and state_of(server) == "S", "the last turn's end")


def stop_traffic_at_home(server):
    """On a busy core a server's turns are late, so any of them may end its home."""

    def is_idle_at_home():
        server.client.send_signal(signal.SIGCONT)
        await_home(server)
        stop_traffic(server)
        return len(home := os.sched_getaffinity(server.pid)) == 1 and home

    return wait_until(is_idle_at_home, "an idle server at home", timeout=120)


@contextlib.contextmanager
def resting_at_home(server):
    yield stop_traffic_at_home(server)
    server.client.send_signal(signal.SIGCONT)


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
    server.client = client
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

    def homes():
        """The client is on the same host, and has a home apart from the server's if their turns are slow."""
        return sorted(await_home(server) | await_home(server.client))

    wait_until(lambda: agent_status(lab)["home_cores"] == homes(), "status to agree")


@pytest.mark.parametrize("who", ["operator", "program"])
def test_an_affinity_that_someone_sets_stands(lab, server, who):
    with resting_at_home(server) as home:
        chosen = {min(CORES - home)}
        if who == "operator":
            os.sched_setaffinity(server.pid, chosen)
    if who == "program":
        ask(server, f"os.sched_setaffinity(0, {chosen})")
    # Within a wait the guest widens it for an instant, to learn the cpuset. No turn may run with that.
    holds_for(1.5, lambda: ask(server, "cores_of('self')") == str(*chosen))
    lab.migrate("vm0", "host1")
    assert ask(server, "own_view()") == str((sorted(chosen), os.SCHED_OTHER))


@pytest.mark.xfail(reason="the kernel does not say who set a policy", strict=True, raises=PolicyUndone)
def test_an_operators_batch_policy_stands(lab, server):
    with resting_at_home(server):
        os.sched_setscheduler(server.pid, os.SCHED_BATCH, os.sched_param(0))
    if ask(server, "own_view()") != str((sorted(CORES), os.SCHED_BATCH)):
        raise PolicyUndone


def test_a_thread_for_a_call_inherits_the_operators_cores(server):
    ask(server, "answer_from_new_threads(50)")
    chosen = min(CORES - stop_traffic_at_home(server))
    # Its input is read with no wait for rings, so nothing tells it that its home has ended.
    ask(server, "(print(flush=True), input(), new_threads_view())[2]")
    await_release(server)
    os.sched_setaffinity(server.pid, {chosen})
    assert ask(server, "") == str(chosen)


def test_a_home_lies_within_the_operators_cores(server):
    with resting_at_home(server) as home:
        chosen = CORES - home if len(CORES) > 2 else CORES
        os.sched_setaffinity(server.pid, chosen)
    assert await_home(server) < chosen
    assert ask(server, "own_view()") == str((sorted(chosen), os.SCHED_OTHER))


def test_the_agent_keeps_off_the_homes_while_that_leaves_it_a_core(lab, server):
    worker = agent_status(lab)["worker_pid"]

    def keeps_off():
        others = CORES - set(agent_status(lab)["home_cores"])
        return others < CORES and os.sched_getaffinity(worker) == (others or CORES)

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


NEVER_TOLD = pytest.mark.xfail(reason="only a wait for rings sees the silence", strict=True, raises=HomeKept)


@pytest.mark.parametrize("name", ["SIGTERM", "SIGINT", pytest.param("SIGKILL", marks=NEVER_TOLD)])
def test_an_idle_programs_home_ends_with_the_agent(lab, name):
    server, _ = start_pair(lab)
    status = agent_status(lab)
    stop_traffic_at_home(server)
    os.kill(status["pid"], signal.Signals[name])
    if name == "SIGKILL":
        with contextlib.suppress(ProcessLookupError):
            os.kill(status["worker_pid"], signal.SIGKILL)
    try:
        await_release(server)
    except AssertionError as error:
        raise HomeKept from error


def test_a_busy_programs_home_ends_with_its_rings_if_no_agent_follows(make_lab):
    lab = make_lab(1, 2, up_args=["--set", "restart_seconds=1"])
    server, _ = start_pair(lab)
    agent = agent_status(lab)["pid"]
    await_home(server)
    os.kill(agent, signal.SIGTERM)
    await_release(server)


def stop_agent(lab):
    agent = os.pidfd_open(agent_status(lab)["pid"])
    signal.pidfd_send_signal(agent, signal.SIGTERM)
    assert select.select([agent], [], [], 60)[0]
    os.close(agent)


def test_a_home_ends_for_a_program_that_goes_on_over_tcp_after_the_agents_stop(lab, server):
    stop_agent(lab)
    print("go_on_without_rings()", file=server.stdin, flush=True)
    await_release(server)


def test_a_home_ends_for_a_program_that_only_computes_after_the_agents_stop(lab, server):
    stop_agent(lab)
    print("compute_for_ever()", file=server.stdin, flush=True)
    await_release(server)


@pytest.fixture
def cpuset():
    roots = [Path("/sys/fs/cgroup/cpuset"), Path("/sys/fs/cgroup")]
    group = next(filter(Path.exists, roots)) / f"nearwire-homes-{os.getpid()}"
    group.mkdir()
    try:
        if not (group / "cpuset.cpus").exists():
            skip_for_want_of("cpusets")
        if (group.parent / "cpuset.mems").exists():
            (group / "cpuset.mems").write_text((group.parent / "cpuset.mems").read_text())
        yield group
    finally:
        remove_group(group)


def test_a_program_that_the_agent_released_follows_a_growing_cpuset(lab, cpuset):
    fewer = CORES - {max(CORES)}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    server = lab.serve("vm0", PORT, PYTHON, SERVICE, PORT, **pipes)
    (cpuset / "cpuset.cpus").write_text(",".join(map(str, fewer)))
    (cpuset / "cgroup.procs").write_text(str(server.pid))
    client = lab.start("vm1", PYTHON, SERVICE, PORT, lab.addr("vm0"), **pipes)
    lab.wait_for_ring_traffic()
    await_home(server)
    client.send_signal(signal.SIGSTOP)
    wait_until(lambda: seen_from_outside(server) == (fewer, os.SCHED_OTHER), "the home to end")
    (cpuset / "cpuset.cpus").write_text(",".join(map(str, CORES)))
    assert ask(server, "own_view()") == str((sorted(CORES), os.SCHED_OTHER))


def test_a_long_computation_is_released_without_making_a_call(server):
    print("compute_for_ever()", file=server.stdin, flush=True)
    await_release(server)


def test_a_thread_steps_out_after_one_long_turn(server):
    def takes_long_turn_at_home():
        stop_traffic_at_home(server)
        return ask(server, "only_core() and not time.sleep(0.1)") == "True"

    wait_until(takes_long_turn_at_home, "a long turn at home", timeout=120)
    assert ask(server, "only_core()") == "False"


def test_a_home_keeps_a_threads_niceness_and_gives_back_its_slice(server):
    ask(server, "os.nice(3)")
    before = ask(server, "own_policy()")
    await_home(server)
    assert os.getpriority(os.PRIO_PROCESS, server.pid) == os.nice(0) + 3
    assert ask(server, "own_policy()") == before
    assert json.loads(before)["slice"] == policy_of(0)["slice"]
    await_home(server)
    print("compute_for_ever()", file=server.stdin, flush=True)
    await_release(server)
    assert policy_of(server.pid) == json.loads(before)


def test_a_slice_that_the_program_has_chosen_stands(server):
    ask(server, "choose_slice(5_000_000)")
    chosen = json.loads(ask(server, "own_policy()"))  # an older kernel ignores the choice
    # Within a wait the guest sets the default for an instant, to learn it. No turn may run with that.
    time.sleep(1)
    assert json.loads(ask(server, "own_policy()")) == chosen


def test_that_release_spares_a_thread_that_the_program_pinned_to_the_same_core(server):
    threads = json.loads(ask(server, "pin_a_thread_to_each_core()"))
    await_home(server)
    print("compute_for_ever()", file=server.stdin, flush=True)
    await_release(server)
    pinned = [{core} for core in sorted(CORES)]
    holds_for(0.3, lambda: [os.sched_getaffinity(each) for each in threads] == pinned)


@pytest.fixture
def threads(lab):
    """A static server whose threads take turns to wait, and the ids of those."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    server = lab.serve("vm0", PORT, BUILD / "tests/bin/taking_turns", PORT, **pipes)
    lab.start("vm1", PYTHON, SERVICE, PORT, lab.addr("vm0"), **pipes)
    ids = [int(server.stdout.readline()) for _ in range(4)]
    wait_until(lambda: all_share_one_core(ids), "one home for every thread")
    return server, ids


def all_share_one_core(ids):
    return len(set().union(*map(os.sched_getaffinity, ids))) == 1


def test_a_static_programs_threads_share_a_home_and_never_meet_it(threads):
    server, _ = threads
    assert ask(server, "look") == f"{len(CORES)} {os.SCHED_OTHER}"


def test_a_thread_for_each_request_shares_the_home_and_never_meets_it(threads):
    server, _ = threads
    assert ask(server, "spawn") == f"{len(CORES)} {os.SCHED_OTHER}"


def test_new_threads_that_use_no_ring_are_free(threads):
    server, _ = threads
    assert ask(server, "fan") == "0"


def test_threads_are_released_when_one_computes_without_making_a_call(threads):
    server, ids = threads
    print("hang", file=server.stdin, flush=True)
    wait_until(lambda: all(os.sched_getaffinity(each) == CORES for each in ids), "the home to end")


def test_threads_that_fill_their_home_leave_it_with_no_help_from_the_agent(lab, threads):
    server, _ = threads
    lab.cli("lab", "pause", "host0")
    turns_at_home = int(ask(server, "work"))
    lab.cli("lab", "resume", "host0")
    assert turns_at_home < 20  # of 20 ms each. The agent's silence would end the home after 45


def test_a_go_program_has_a_home_that_no_child_meets_until_it_computes(lab, tmp_path):
    env = os.environ | {"CGO_ENABLED": "0", "GOCACHE": str(BUILD / "tests/go/cache"), "GOFLAGS": ""}
    subprocess.check_call(["go", "build", "-o", tmp_path / "echo", SERVICE.with_name("echo.go")], env=env)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    server = lab.serve("vm0", PORT, tmp_path / "echo", PORT, **pipes)
    lab.start("vm1", PYTHON, SERVICE, PORT, lab.addr("vm0"), **pipes)

    def affinities():
        return [os.sched_getaffinity(int(each)) for each in os.listdir(f"/proc/{server.pid}/task")]

    def await_resident():
        wait_until(lambda: any(len(cores) == 1 for cores in affinities()), "a home", timeout=120)

    await_resident()
    assert ask(server, "look") == str(len(CORES))
    await_resident()
    print("compute", file=server.stdin, flush=True)
    wait_until(lambda: all(cores == CORES for cores in affinities()), "the home to end")


@pytest.mark.parametrize("env", [None, BLOCKING], ids=["loop", "blocking"])
def test_one_setting_turns_homes_off(make_lab, env):
    lab = make_lab(1, 2, up_args=["--set", "homes=false"])
    server, _ = start_pair(lab, env)
    holds_for(1.5, lambda: seen_from_outside(server) == AS_STARTED)


def test_a_program_can_do_without_a_home(lab):
    server, _ = start_pair(lab, {"NEARWIRE_HOMES": "0"})
    holds_for(1.5, lambda: seen_from_outside(server) == AS_STARTED)


@pytest.fixture
def ask_in_seat(lab, machine_is_busy):
    """Starts a pair, whose server evaluates an expression while they share a seat. Returns that, and both.

    Where no core is idle, a seat saves nothing and lasts a few turns. So the program looks for itself.
    """
    machine_is_busy.set()  # so that no home can pass for a seat

    def ask_new_pair(expression):
        server, client = start_pair(lab, BLOCKING)
        is_shared = f"(core := only_core()) and core == cores_of({client.pid})"
        print(f"{is_shared} and ({expression.format(client=client.pid)})", file=server.stdin, flush=True)
        if select.select([server.stdout], [], [], 3)[0]:
            return next(server.stdout).strip(), server, client
        for process in server, client:  # Their tries have become rare.
            process.kill_group(), process.wait()

    return lambda expression: wait_until(lambda: ask_new_pair(expression), "a shared seat", timeout=120)


@pytest.mark.parametrize("view", ["own_view", "childs_view"])
def test_blocking_threads_that_take_turns_share_a_core_and_never_meet_it(ask_in_seat, view):
    assert ask_in_seat(f"{view}()")[0] == str((sorted(CORES), os.SCHED_OTHER))


def test_a_seat_yields_to_an_operator(ask_in_seat):
    # No further turn may end the seat before the operator comes.
    seat, server, client = ask_in_seat(f"os.kill({{client}}, {signal.SIGSTOP:d}) or core")
    chosen = {min(CORES - {int(seat)})}
    stop_traffic(server)
    os.sched_setaffinity(server.pid, chosen)
    client.send_signal(signal.SIGCONT)
    wait_until(lambda: seen_from_outside(server) == (chosen, os.SCHED_OTHER), "the seat to end")
    assert ask(server, "own_view()") == str((sorted(chosen), os.SCHED_OTHER))


def test_a_seat_ends_for_a_thread_that_computes_and_for_its_idle_peer(ask_in_seat):
    _, *pair = ask_in_seat("print(flush=True), compute_for_ever()")
    for process in pair:
        await_release(process)


def test_a_seat_ends_when_the_vm_leaves(lab, ask_in_seat):
    _, *pair = ask_in_seat("core")
    lab.migrate("vm0", "host1")
    for process in pair:
        await_release(process)
