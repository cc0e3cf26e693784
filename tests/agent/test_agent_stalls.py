"""Nothing that a log, a disk or one VM controls holds up the agent.

Each stall lasts until the test ends it, so a command that returns at all has not waited for it.
"""

import contextlib
import json
import os
import signal
import subprocess

from agent_helpers import ECHO_PEER, PORT, LoneAgent, host0, start_echo, wait_for_path
from harness import NEARWIRE, PYTHON, Process, wait_until

# Leaves bytes unread in its ring, and sends from a page that never comes, which holds its socket's lock.
SLOW_PAGE = """
import ctypes, fcntl, mmap, select, socket, struct, sys, threading
connection = socket.create_connection((sys.argv[1], sys.argv[2]))
while not select.select([sys.stdin], [], [], 0.001)[0]:
    connection.send(b"x")
    connection.recv(1)
input()
connection.send(b"unread")
select.select([connection], [], [])
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
pager = ctypes.CDLL(None).syscall(323, 0)  # userfaultfd
fcntl.ioctl(pager, 0xC018AA3F, struct.pack("3Q", 0xAA, 0, 0))
address = ctypes.addressof(ctypes.c_char.from_buffer(page))
fcntl.ioctl(pager, 0xC020AA00, struct.pack("4Q", address, 4096, 1, 0))
TCP_MD5SIG = 14  # The kernel reads its value under the socket lock.
arguments = connection.fileno(), socket.IPPROTO_TCP, TCP_MD5SIG, ctypes.c_void_p(address), 216
threading.Thread(target=ctypes.CDLL(None).setsockopt, args=arguments, daemon=True).start()
select.select([pager], [], [])
print("stuck", flush=True)
input()
"""


def test_a_vm_departs_while_its_peer_s_socket_is_locked(lab):
    lab.start("vm1", PYTHON, ECHO_PEER, PORT).wait_for_output("listening")
    stuck = lab.start("vm0", PYTHON, "-c", SLOW_PAGE, lab.addr("vm1"), PORT, stdin=subprocess.PIPE)
    wait_for_path(lab, "vm0", "shm")
    print(file=stuck.stdin, flush=True)
    stuck.wait_for_output("stuck")
    listing = Process([NEARWIRE, "ss", "vm0"], env=lab.env)
    lab.migrate("vm1", "host1")
    assert host0(lab)["restarts"] == 0
    listing.kill_group()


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
    for name in "state.json.new", "totals.new":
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


def test_a_full_state_folder_is_written_once_it_has_room(folder):
    with LoneAgent(folder, env={"NEARWIRE_STATE_DIR": "/run/state"}) as agent:
        agent.run("mount", "-o", "remount,size=1m", "/run")
        agent.run("dd", "if=/dev/zero", "of=/run/filler", check=False)
        agent.run("ip", "netns", "add", "a")
        agent.cli("vm", "add", "a", "--netns", "/run/netns/a", "--address", "10.0.0.1")
        agent.process.wait_for_output("state_not_saved")
        agent.cli("agent", "reload")
        assert [vm["name"] for vm in agent.status()["vms"]] == ["a"] and agent.status()["restarts"] == 1
        agent.run("rm", "/run/filler")
        wait_until(lambda: "10.0.0.1" in agent.run("cat", "/run/state/state.json", check=False).stdout, "it")
