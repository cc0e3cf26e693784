"""What an operator does to a running host. No connection may notice."""

import json
import os
import random
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest
from agent_helpers import ECHO_PEER, PORT, connections, host0, start_echo, wait_for_path
from harness import PYTHON, TEST_BIN, wait_until

TALK_ON_DESCRIPTOR_0 = """
import os, socket, sys
os.close(0)
connection = socket.create_connection(sys.argv[1:])
assert connection.fileno() == 0
while connection.send(b"x"):
    connection.recv(1)
"""
TALK_THEN_SLEEP = """
import select, signal, socket, sys, threading, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
address, port, when = sys.argv[1:]
listener = socket.create_server(("", 0))
loop = select.epoll()
loop.register(listener, select.EPOLLIN)
if when == "before":
    threading.Thread(target=loop.poll).start()
connection = socket.create_connection((address, port))
for _ in range(100):
    connection.send(b"x")
    connection.recv(1)
print("offered", flush=True)
signal.sigwait([signal.SIGUSR1])
connection.send(b"x")
if when == "after":
    threading.Thread(target=loop.poll).start()
time.sleep(0.1)
print("asleep", flush=True)
signal.sigwait([signal.SIGUSR1])
connection.send(b"x")
signal.pause()
"""
TALK_UNTIL_TOLD = """
import select, signal, socket, sys
connection = socket.create_connection(sys.argv[1:])
while not select.select([sys.stdin], [], [], 0.001)[0]:
    connection.send(b"x")
    connection.recv(1)
print("quiet", flush=True)
signal.pause()
"""
each_way_to_tcp = pytest.mark.parametrize("change, undo, reason", [
    (["drain"], ["undrain"], "operator"),
    (["tcp", "--vm", "vm1"], ["tcp", "--vm", "vm1", "--undo"], "operator"),
    (["tcp", "--port", PORT], ["tcp", "--port", PORT, "--undo"], "operator"),
    (["budget", "0"], ["budget", "default"], "budget"),
])


@each_way_to_tcp
def test_traffic_goes_to_tcp_and_comes_back(lab, change, undo, reason):
    client = start_echo(lab)
    wait_for_path(lab, "vm0", "shm")
    lab.cli("agent", *change)
    assert lab.totals()["shm_connections"] == 0
    wait_for_path(lab, "vm0", "tcp", reason)
    # A channel that had a byte on its way is kept until that byte has been recalled.
    wait_until(lambda: lab.totals()["shm_memory_bytes"] == 0, "the memory to be freed")
    lab.cli("agent", *undo)
    wait_for_path(lab, "vm0", "shm")
    client.finish()


@each_way_to_tcp
def test_empty_rings_are_freed_before_the_command_returns(lab, change, undo, reason):
    lab.start("vm1", PYTHON, ECHO_PEER, PORT).wait_for_output("listening")
    client = lab.start("vm0", PYTHON, "-c", TALK_UNTIL_TOLD, lab.addr("vm1"), PORT, stdin=subprocess.PIPE)
    wait_for_path(lab, "vm0", "shm")
    client.stdin.close()
    client.wait_for_output("quiet")
    lab.cli("agent", *change)
    assert lab.totals()["shm_memory_bytes"] == 0


def test_totals_are_exact_through_migrations_reloads_and_kills(lab):
    client = start_echo(lab)
    for disturb in [lambda: lab.cli("agent", "reload"),
                    lambda: os.kill(host0(lab)["worker_pid"], signal.SIGKILL),
                    lambda: [lab.migrate(vm, "host1") for vm in ("vm0", "vm1")]]:
        wait_for_path(lab, "vm0", "shm")
        disturb()
    wait_for_path(lab, "vm0", "shm")
    sent = int(client.finish())
    status = json.loads(lab.cli("status", "--json").stdout)
    for totals, expected in [(status["vms"]["vm0"], sent), (status["vms"]["vm1"], sent),
                             (status["totals"], 2 * sent)]:
        assert totals["shm_bytes"] + totals["tcp_bytes"] == expected
    assert status["totals"]["paired_connections"] >= 2


@pytest.mark.parametrize("sleeps", ["before", "after"])
def test_a_channel_that_no_socket_used_keeps_one_page_until_the_next_call(make_lab, sleeps):
    """An epoll set with no socket on rings sleeps in the kernel alone, so a seal does not wake it."""
    # An end with a ticket makes no offer that the budget would refuse.
    lab = make_lab(2, 2, up_args=["--set", "cgroup="])
    lab.cli("agent", "budget", "0")
    server = lab.start("vm1", PYTHON, ECHO_PEER, PORT)
    server.wait_for_output("listening")
    client = lab.start("vm0", PYTHON, "-c", TALK_THEN_SLEEP, lab.addr("vm1"), PORT, sleeps)
    client.wait_for_output("offered")
    wait_until(lambda: host0(lab)["offers"] == 2, "both offers")
    # The server never maps the channel, so no slot is given. A byte left unread on a ring would keep a page.
    os.kill(server.pid, signal.SIGSTOP)
    lab.cli("agent", "budget", "default")
    wait_until(lambda: host0(lab)["channels"] == 1, "the grants")
    os.kill(client.pid, signal.SIGUSR1)
    client.wait_for_output("asleep")
    maps = Path(f"/proc/{client.pid}/maps")
    assert "nearwire-channel" in maps.read_text()
    lab.cli("agent", "drain")
    for line in maps.read_text().splitlines():
        if "nearwire-channel" in line:
            assert os.stat(f"/proc/{client.pid}/map_files/{line.split()[0]}").st_blocks * 512 <= 4096
    os.kill(client.pid, signal.SIGUSR1)
    wait_until(lambda: "nearwire-channel" not in maps.read_text(), "the channel to be unmapped")


def test_workers_killed_at_random_moments(lab):
    seed = random.randrange(2**32)
    print("seed", seed)
    chance = random.Random(seed)
    client = start_echo(lab)
    wait_for_path(lab, "vm0", "shm")
    supervisor = host0(lab)["pid"]
    turns, killed, deadline = 0, set(), time.monotonic() + 120
    while ((turns := turns + 1) <= 100 or len(killed) < 20) and time.monotonic() < deadline:
        time.sleep(chance.expovariate(1 / 0.02))  # About as long as a start, a sweep and a pairing take.
        with open(f"/proc/{supervisor}/task/{supervisor}/children") as children:
            for worker in children.read().split():
                try:
                    os.kill(int(worker), signal.SIGKILL)
                    killed.add(worker)
                except ProcessLookupError:
                    pass
    wait_for_path(lab, "vm0", "shm")
    assert host0(lab)["restarts"] >= 20
    lab.migrate("vm0", "host1")
    lab.verify()
    client.finish()


def test_reports_leave_out_no_host_whose_agent_is_between_workers(lab):
    (lab.state_folder("host0") / "control.sock").unlink()  # as a worker does when it starts
    assert host0(lab)["host"] == "host0"
    lab.cli("lab", "pause", "host0")
    assert "no agent answers" in lab.cli("ss", "vm0", check=False).stderr


def test_leaving_drops_no_connection(lab):
    client = start_echo(lab)
    wait_for_path(lab, "vm0", "shm")
    lab.cli("agent", "leave")
    assert host0(lab)["vms"] == []
    os.kill(host0(lab)["pid"], signal.SIGTERM)

    def received():
        sockets = lab.run("vm1", "ss", "-Htin", "state", "established", plain=True).stdout
        return int(re.search(r"bytes_received:(\d+)", sockets)[1])

    before = received()
    wait_until(lambda: received() > before + 100_000, "bytes on TCP")
    client.finish()


def test_ss_and_top_say_what_is_where(lab):
    clients = [start_echo(lab), start_echo(lab, "vm2", "vm0")]
    remote = wait_for_path(lab, "vm2", "tcp", "another host")
    assert (remote["host"], remote["remote"]) == ("host1", f"{lab.addr('vm0')}:{PORT}")
    assert wait_for_path(lab, "vm1", "shm")["shm_received"] > 0
    assert len(connections(lab)) == 4
    assert "another host" in lab.cli("ss", "vm2").stdout

    rates = json.loads(lab.cli("top", "--json", "-n", 1, "-d", 1).stdout)
    pairs = {(pair["from"], pair["to"]): pair for pair in rates["pairs"]}
    assert pairs["vm0", "vm1"]["shm_bytes_per_second"] > 0
    assert pairs["vm2", "vm0"]["shm_bytes_per_second"] == 0 < pairs["vm2", "vm0"]["tcp_bytes_per_second"]
    assert rates["vms"][-1]["vm"] == "vm3"
    assert "RING/S" in lab.cli("top", "-n", 1, "-d", 0.1).stdout
    for client in clients:
        client.finish()


def test_ss_explains_a_socket_on_descriptor_0(lab):
    lab.start("vm1", PYTHON, ECHO_PEER, PORT).wait_for_output("listening")
    lab.start("vm0", PYTHON, "-c", TALK_ON_DESCRIPTOR_0, lab.addr("vm1"), PORT)
    wait_for_path(lab, "vm0", "shm")


def test_totals_are_exact_when_threads_start_writing_together(lab):
    before = lab.totals()["tcp_bytes"]
    written = sum(int(lab.run("vm0", TEST_BIN / "agent_first_writes").stdout) for _ in range(50))
    assert lab.totals()["tcp_bytes"] - before == written > 0
