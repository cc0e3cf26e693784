"""Nothing that a log, a disk or one VM controls holds up the agent.

Each stall lasts until the test ends it, so a command that returns at all has not waited for it.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest
from agent_helpers import ECHO_PEER, PORT, LoneAgent, host0, start_echo, wait_for_path
from harness import NEARWIRE, PYTHON, Process, wait_until
from test_agent_restarts import forbid_pidfd_getfd, replace_both_processes
from unread import HOLD_UNREAD, SEND_UNREAD, leave_unread

# Has bytes echoed until a line of input comes. Then leaves some unread, and prints its descriptor.
LEAVE_UNREAD = """
import select, socket, sys
connection = socket.create_connection((sys.argv[1], sys.argv[2]))
while not select.select([sys.stdin], [], [], 0.001)[0]:
    connection.send(b"x")
    connection.recv(1)
input()
connection.send(b"unread")
select.select([connection], [], [])
print(connection.fileno(), "unread", flush=True)
input()
"""

# Takes another process's socket, and sends from a page that never comes. That holds the socket's lock.
SLOW_PAGE = """
import ctypes, fcntl, mmap, os, select, signal, struct, sys, threading
PIDFD_GETFD, USERFAULTFD, UFFDIO_API, UFFDIO_REGISTER = 438, 323, 0xC018AA3F, 0xC020AA00
syscall = ctypes.CDLL(None).syscall
connection = syscall(PIDFD_GETFD, os.pidfd_open(int(sys.argv[1])), int(sys.argv[2]), 0)
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
pager = syscall(USERFAULTFD, os.O_NONBLOCK)
fcntl.ioctl(pager, UFFDIO_API, struct.pack("3Q", 0xAA, 0, 0))
address = ctypes.addressof(ctypes.c_char.from_buffer(page))
fcntl.ioctl(pager, UFFDIO_REGISTER, struct.pack("4Q", address, 4096, 1, 0))
threading.Thread(target=os.write, args=[connection, page]).start()
select.select([pager], [], [])
print("stuck", flush=True)
signal.pause()
"""

# Lists a folder into a page that never comes, which holds the folder's lock. Behind a writer that waits for
# that lock, even looking for a name waits.
STALL_FOLDER = """
import ctypes, fcntl, mmap, os, select, signal, struct, sys, threading, time
GETDENTS64, USERFAULTFD, UFFDIO_API, UFFDIO_REGISTER = 217, 323, 0xC018AA3F, 0xC020AA00
syscall = ctypes.CDLL(None).syscall
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
pager = syscall(USERFAULTFD, os.O_NONBLOCK)
fcntl.ioctl(pager, UFFDIO_API, struct.pack("3Q", 0xAA, 0, 0))
address = ctypes.addressof(ctypes.c_char.from_buffer(page))
fcntl.ioctl(pager, UFFDIO_REGISTER, struct.pack("4Q", address, 4096, 1, 0))
listing = [GETDENTS64, os.open(sys.argv[1], os.O_RDONLY), ctypes.c_void_p(address), 4096]
threading.Thread(target=syscall, args=listing).start()
select.select([pager], [], [])
threading.Thread(target=os.mkdir, args=[sys.argv[1] + "/waiting"]).start()
time.sleep(0.1)
print("stuck", flush=True)
signal.pause()
"""

AWAIT_ERROR = """
import socket, sys
connection = socket.create_connection((sys.argv[1], sys.argv[2]))
print("connected", flush=True)
try:
    connection.recv(1)
except OSError as error:
    print(repr(error), flush=True)
"""


def has_stuck_thread(pid):
    return "D" in subprocess.check_output(["ps", "-Lo", "state=", str(pid)], text=True)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGHUP])
def test_a_vm_departs_and_a_worker_is_replaced_while_a_socket_is_locked(lab, signal_number):
    lab.start("vm1", PYTHON, ECHO_PEER, PORT).wait_for_output("listening")
    reader = lab.start("vm0", PYTHON, "-c", LEAVE_UNREAD, lab.addr("vm1"), PORT, stdin=subprocess.PIPE)
    wait_for_path(lab, "vm0", "shm")
    print(file=reader.stdin, flush=True)
    reader.wait_for_output("unread")
    stuck = lab.start("vm0", PYTHON, "-c", SLOW_PAGE, reader.pid, reader.output().split()[0], plain=True)
    stuck.wait_for_output("stuck")
    listing = Process([NEARWIRE, "ss", "vm0"], env=lab.env)
    wait_until(lambda: has_stuck_thread(host0(lab)["worker_pid"]), "the listing to get stuck")
    lab.migrate("vm1", "host1")
    assert host0(lab)["restarts"] == 0
    listing.kill_group()

    worker = host0(lab)["worker_pid"]
    os.kill(worker, signal_number)
    wait_until(lambda: host0(lab)["worker_pid"] != worker, "another worker")
    assert os.path.exists(f"/proc/{worker}"), "no thread of the old worker was stuck"
    lab.migrate("vm1", "host0")
    lab.migrate("vm2", "host0")
    start_echo(lab, "vm1", "vm2")
    # An older kernel looks up no socket while a listing is stuck, so the two can pair only afterwards.
    if [int(part) for part in re.findall(r"\d+", os.uname().release)[:2]] < [6, 9]:
        wait_until(lambda: host0(lab)["processes"] >= 2, "their sessions")
        time.sleep(3)
        assert host0(lab)["restarts"] == 1
        stuck.kill_group()
    lab.wait_for_ring_traffic()
    assert [vm["name"] for vm in host0(lab)["vms"]] == ["vm0", "vm1", "vm2"]
    stuck.kill_group()
    wait_until(lambda: not os.path.exists(f"/proc/{worker}"), "the old worker to be reaped")


FORK_LATER = SEND_UNREAD + """
if os.fork() == 0:
    os._exit(0)
connection.send(b"!")
print("forked", flush=True)
input()
"""

READ_LATER = HOLD_UNREAD + """
print(connection.fileno(), "is the socket", flush=True)
input()
print(connection.recv(7, socket.MSG_WAITALL).decode())
"""


def test_a_writer_that_forks_after_leaving_a_locked_reader_repeats_no_byte(lab):
    reader = lab.serve("vm0", PORT, PYTHON, "-c", READ_LATER, PORT, stdin=subprocess.PIPE)
    writer = lab.start("vm1", PYTHON, "-c", FORK_LATER, lab.addr("vm0"), PORT, stdin=subprocess.PIPE)
    leave_unread(lab, reader, writer)
    reader.wait_for_output("is the socket")
    stuck = lab.start("vm0", PYTHON, "-c", SLOW_PAGE, reader.pid, reader.output().split()[1], plain=True)
    stuck.wait_for_output("stuck")
    lab.migrate("vm1", "host1")
    print(file=writer.stdin, flush=True)
    writer.wait_for_output("forked")
    stuck.kill_group()
    print(file=reader.stdin, flush=True)
    assert reader.finish().endswith("unread!\n")


READ_TO_END = SEND_UNREAD + """
try:
    print(connection.recv(1), connection.recv(1))
except OSError as error:
    print(type(error).__name__)
"""


@pytest.mark.parametrize("answers, outcome", [(True, "b'!' b''"), (False, "ConnectionResetError")])
def test_a_writer_makes_up_for_an_agent_that_can_borrow_no_socket(make_lab, answers, outcome):
    """Its own VM cannot depart meanwhile. Its reader's can."""
    lab = make_lab(2, 2)
    program = HOLD_UNREAD + "input()\nconnection.recv(6)\nconnection.send(b'!')"
    reader = lab.serve("vm0", PORT, PYTHON, "-c", program, PORT, stdin=subprocess.PIPE)
    writer = lab.start("vm1", PYTHON, "-c", READ_TO_END, lab.addr("vm0"), PORT, stdin=subprocess.PIPE)
    leave_unread(lab, reader, writer)
    replace_both_processes(lab, preexec_fn=forbid_pidfd_getfd)
    assert "It stays here" in lab.cli("lab", "migrate", "vm1", "host1", check=False).stderr
    lab.migrate("vm0", "host1")
    print(file=writer.stdin, flush=True)
    listing = ["ss", "-Htn", "state", "established"]
    wait_until(lambda: lab.run("vm0", *listing, plain=True).stdout.split()[0] == "6", "the writer's recall")
    print(file=reader.stdin, flush=True) if answers else reader.kill()
    reader.wait()
    assert writer.finish().strip() == outcome


def test_a_log_that_nobody_reads_loses_only_lines(folder):
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    with contextlib.suppress(BlockingIOError):
        while os.write(writer, b"\n" * 4096):
            pass
    os.set_blocking(writer, True)
    env = os.environ | {"NEARWIRE_STATE_DIR": str(folder)}
    agent = Process(["unshare", "--net", NEARWIRE, "agent"], env=env, stderr=writer)
    try:
        wait_until((folder / "control.sock").exists, "the agent")
        for _ in range(3):
            subprocess.run([NEARWIRE, "agent", "drain"], env=env, check=True)
        status = subprocess.check_output([NEARWIRE, "status", "--json"], env=env)
        assert json.loads(status)["hosts"][0]["restarts"] == 0
    finally:
        agent.kill_group()
        os.close(reader)
        os.close(writer)


def test_a_stalled_disk_loses_nothing_that_the_next_worker_needs(lab):
    client = start_echo(lab)
    for name in "state.json.new", "invocation.json.new", "totals.new":
        wait_until(lambda: subprocess.run(["mkfifo", lab.state_folder("host0") / name]).returncode == 0, name)
    lab.cli("agent", "tcp", "--port", 1)
    wait_for_path(lab, "vm0", "shm")
    before = host0(lab)
    assert before["restarts"] == 0
    os.kill(before["worker_pid"], signal.SIGKILL)
    wait_until(lambda: host0(lab)["restarts"] == 1, "another worker")
    assert host0(lab)["tcp_ports"] == [1] and host0(lab)["channels"] == 1
    lab.migrate("vm0", "host1")
    client.finish()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGHUP])
def test_a_worker_that_starts_in_a_stalled_folder_does_all_its_work(lab, signal_number):
    client = start_echo(lab)
    wait_for_path(lab, "vm0", "shm")
    stall = Process([PYTHON, "-c", STALL_FOLDER, lab.state_folder("host0")])
    try:
        stall.wait_for_output("stuck")
        os.kill(host0(lab)["worker_pid"], signal_number)
        wait_until(lambda: host0(lab)["restarts"] == 1, "another worker")
        lab.migrate("vm0", "host1")
        lab.migrate("vm0", "host0")
        wait_for_path(lab, "vm0", "shm")
        client.finish()
        partner = lab.start("vm0", PYTHON, "-c", AWAIT_ERROR, lab.addr("vm1"), PORT)
        partner.wait_for_output("connected")
        lab.cli("lab", "crash", "vm1")
        partner.wait_for_output("ConnectionResetError")
        assert host0(lab)["restarts"] == 1
    finally:
        stall.kill_group()


# When told to, leaves the unread bytes to a program outside Nearwire.
HAND_OVER = HOLD_UNREAD + """
input()
os.dup2(connection.fileno(), 0)
os.execve("/usr/bin/head", ["head", "-c", "6"], {})
"""


@pytest.mark.parametrize("is_worker_new", [False, True])
def test_a_recall_needs_no_state_folder(lab, is_worker_new):
    reader = lab.serve("vm0", PORT, PYTHON, "-c", HAND_OVER, PORT, stdin=subprocess.PIPE)
    writer = lab.start("vm1", PYTHON, "-c", SEND_UNREAD, lab.addr("vm0"), PORT, stdin=subprocess.PIPE)
    leave_unread(lab, reader, writer)
    stall = Process([PYTHON, "-c", STALL_FOLDER, lab.state_folder("host0")])
    try:
        stall.wait_for_output("stuck")
        if is_worker_new:
            os.kill(host0(lab)["worker_pid"], signal.SIGKILL)
            wait_until(lambda: host0(lab)["restarts"] == 1, "another worker")
        print(file=reader.stdin, flush=True)
        assert reader.finish().endswith("unread")
    finally:
        stall.kill_group()


def fill_run(agent):
    agent.run("mount", "-o", "remount,size=4m", "/run")
    agent.run("dd", "if=/dev/zero", "of=/run/filler", check=False)


def kill_worker(agent):
    worker = agent.status()["worker_pid"]
    os.kill(worker, signal.SIGKILL)
    wait_until(lambda: agent.status()["worker_pid"] != worker, "another worker")


@contextlib.contextmanager
def starved(pid):
    """Its main thread shares the least quota of CPU time with programs that spin."""
    is_v1 = Path("/sys/fs/cgroup/cpu/cpu.cfs_quota_us").exists()
    parent = Path("/sys/fs/cgroup/cpu" if is_v1 else "/sys/fs/cgroup")
    group = parent / f"nearwire-starved-{pid}"
    quota = group / ("cpu.cfs_quota_us" if is_v1 else "cpu.max")
    members = "tasks" if is_v1 else "cgroup.procs"
    group.mkdir()
    spinners = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(4)]
    try:
        if not quota.exists():
            pytest.skip("cgroups have no CPU controller")
        if is_v1:
            (group / "cpu.cfs_period_us").write_text("1000000")
        quota.write_text("1000" if is_v1 else "1000 1000000")
        for each in [*(spinner.pid for spinner in spinners), pid]:
            (group / members).write_text(str(each))
        yield
    finally:
        for spinner in spinners:
            spinner.kill()
        for each in (group / members).read_text().split():
            with contextlib.suppress(ProcessLookupError):
                (parent / members).write_text(each)
        for spinner in spinners:
            spinner.wait()
        group.rmdir()


def test_a_worker_that_only_waits_for_a_core_is_not_replaced(folder):
    with LoneAgent(folder) as agent:
        worker = agent.status()["worker_pid"]
        with starved(worker):
            time.sleep(6)
        assert agent.status()["worker_pid"] == worker


def test_a_full_store_still_takes_changes(folder):
    with LoneAgent(folder, env={"NEARWIRE_STATE_DIR": "/run/state"}) as agent:
        fill_run(agent)
        agent.run("ip", "netns", "add", "a")
        agent.cli("vm", "add", "a", "--netns", "/run/netns/a", "--address", "10.0.0.1")
        agent.cli("agent", "reload")
        assert [vm["name"] for vm in agent.status()["vms"]] == ["a"] and agent.status()["restarts"] == 1
        agent.cli("vm", "depart", "a", "--to", "first")
        kill_worker(agent)
        assert agent.status()["vms"][0]["destination"] == "first"


def test_a_departure_is_confirmed_only_once_it_is_stored(folder):
    with LoneAgent(folder, env={"NEARWIRE_STATE_DIR": "/run/state"}) as agent:
        agent.run("ip", "netns", "add", "a")
        agent.cli("vm", "add", "a", "--netns", "/run/netns/a", "--address", "10.0.0.1")
        fill_run(agent)
        # Both keep their room: one under another name, and one while the agent has it open.
        agent.run("mv", "/run/state/live/records.twin", "/run/twin")
        agent.run("rm", "/run/state/live/records")
        refused = agent.run(NEARWIRE, "vm", "depart", "a", "--to", "first", check=False)
        assert refused.returncode != 0 and "No space left" in refused.stderr
        agent.cli("agent", "reload")
        assert agent.status()["vms"][0]["destination"] == "first"
        agent.run("rm", "/run/filler")
        agent.cli("vm", "depart", "a", "--to", "second")
        kill_worker(agent)
        assert agent.status()["vms"][0]["destination"] == "second"
