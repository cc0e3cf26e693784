"""Rings run on while the agent is killed, reloaded or missing, and a departure still seals them all."""

import ctypes
import errno
import os
import select
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest
from agent_helpers import ECHO_PEER, PORT, channels_of, host0, start_echo, wait_for_path
from harness import NEARWIRE, PYTHON, Process, wait_until
from unread import HOLD_UNREAD, SEND_UNREAD, leave_unread

# It has no other thread that could act on a notice.
ECHO_ALONE = f"""
import socket
peer = socket.create_server(("", {PORT})).accept()[0]
while data := peer.recv(65536):
    peer.sendall(data)
"""


def replace_worker(lab):
    worker = host0(lab)["worker_pid"]
    os.kill(worker, signal.SIGKILL)
    wait_until(lambda: host0(lab)["worker_pid"] != worker, "another worker")


def reload_agent(lab):
    lab.cli("agent", "reload")


def forbid_pidfd_getfd():
    """Installs a seccomp filter like that of systemd-nspawn."""
    load_number, jump_if_equal, give_back = 0x20, 0x15, 0x06
    pidfd_getfd, fail, allow = 438, 0x50000 | errno.EPERM, 0x7FFF0000
    steps = [(load_number, 0, 0, 0), (jump_if_equal, 0, 1, pidfd_getfd)]
    steps += [(give_back, 0, 0, fail), (give_back, 0, 0, allow)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    set_seccomp, mode_filter = 22, 2
    header = struct.pack("HP", len(steps), ctypes.addressof(program))
    assert ctypes.CDLL(None).prctl(set_seccomp, mode_filter, header) == 0


def replace_both_processes(lab, ending=signal.SIGKILL, more=(), **options):
    status = host0(lab)
    command = Path(f"/proc/{status['pid']}/cmdline").read_text().split("\0")[1:-1]
    group = Path(f"/proc/{status['pid']}/cgroup").read_text().split("0::")[1].strip()
    tree = subprocess.check_output(["findmnt", "-nfo", "TARGET", "-t", "cgroup2"], text=True).strip()
    with open(f"/proc/{status['pid']}/ns/net") as netns:
        with open(os.pidfd_open(status["pid"])) as old:
            os.kill(status["pid"], ending)
            # A service manager starts no agent while the last is still stopping.
            assert ending == signal.SIGKILL or select.select([old], [], [], 30)[0], "the agent did not stop"
        enter = f"echo $$ > {tree}{group}/cgroup.procs && exec nsenter --net=/dev/stdin \"$@\""
        agent = Process(["sh", "-c", enter, "sh", NEARWIRE, *command, *more], stdin=netns, **options)
        agent.wait_for_output("agent_ready")


def restart_agent(lab):
    """As `systemctl restart` and a new pod do."""
    replace_both_processes(lab, signal.SIGTERM)
    assert (lab.state_folder("host0") / "totals").exists(), "the agent did not end in order"


@pytest.mark.parametrize("disturb", [replace_worker, reload_agent, replace_both_processes, restart_agent])
def test_a_connection_keeps_its_channel_and_sends_nothing_over_tcp(lab, disturb):
    client = start_echo(lab)
    before = wait_for_path(lab, "vm0", "shm")
    channels = channels_of(client.pid)
    for _ in range(3):
        disturb(lab)
        after = wait_for_path(lab, "vm0", "shm")
    assert channels_of(client.pid) == channels
    assert (after["tcp_sent"], after["tcp_received"]) == (before["tcp_sent"], before["tcp_received"])
    lab.migrate("vm0", "host1")
    lab.verify()
    client.finish()


def test_a_migration_seals_the_channel_of_programs_that_never_met_the_new_worker(lab):
    server = lab.start("vm1", PYTHON, ECHO_PEER, PORT)
    server.wait_for_output("listening")
    client = lab.start("vm0", PYTHON, ECHO_PEER, PORT, lab.addr("vm1"), stdin=subprocess.PIPE)
    wait_for_path(lab, "vm0", "shm")
    for process in client, server:
        os.kill(process.pid, signal.SIGSTOP)
    replace_worker(lab)
    assert host0(lab)["channels"] == 1
    lab.migrate("vm1", "host1")
    lab.verify()
    for process in client, server:
        os.kill(process.pid, signal.SIGCONT)
    wait_for_path(lab, "vm0", "tcp")
    client.finish()


def test_the_death_of_a_program_that_never_met_the_new_worker_ends_its_channel(lab):
    reader = lab.serve("vm0", PORT, PYTHON, "-c", HOLD_UNREAD + "import signal; signal.pause()", PORT)
    script = SEND_UNREAD + "try: connection.recv(1)\nexcept ConnectionResetError: print('reset')"
    writer = lab.start("vm1", PYTHON, "-c", script, lab.addr("vm0"), PORT, stdin=subprocess.PIPE)
    leave_unread(lab, reader, writer)
    replace_worker(lab)
    assert host0(lab)["channels"] == 1
    reader.kill()
    wait_until(lambda: host0(lab)["channels"] == 0, "the channel to end")
    assert "reset" in writer.finish()


def test_a_seal_leaves_no_reader_asleep_whose_bell_the_agent_cannot_borrow(lab):
    lab.serve("vm1", PORT, PYTHON, "-c", ECHO_ALONE)
    client = lab.start("vm0", PYTHON, ECHO_PEER, PORT, lab.addr("vm1"), stdin=subprocess.PIPE)
    wait_for_path(lab, "vm0", "shm")
    server = wait_for_path(lab, "vm1", "shm")["pid"]
    os.kill(client.pid, signal.SIGSTOP)
    wait_until(lambda: "poll" in Path(f"/proc/{server}/wchan").read_text(), "a sleep on the bells")
    replace_both_processes(lab, preexec_fn=forbid_pidfd_getfd)
    lab.cli("agent", "drain")
    os.kill(client.pid, signal.SIGCONT)
    wait_for_path(lab, "vm0", "tcp")
    lab.cli("agent", "undrain")
    wait_for_path(lab, "vm0", "shm")
    client.finish()


def test_rings_end_after_a_stop_only_if_no_agent_follows(lab):
    replace_both_processes(lab, more=["--set", "restart_seconds=4"])
    client = start_echo(lab)
    wait_for_path(lab, "vm0", "shm")
    channels = channels_of(client.pid)
    restart_agent(lab)
    time.sleep(4.5)
    assert channels_of(client.pid) == channels
    os.kill(host0(lab)["pid"], signal.SIGTERM)
    wait_until(lambda: not channels_of(client.pid), "the guest to leave its channel")
    client.finish()
