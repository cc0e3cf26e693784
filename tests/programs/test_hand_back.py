"""A socket with unread ring bytes reaches a program outside Nearwire while its host's agent is away.

Each such program is started with an empty environment.
"""

import contextlib
import functools
import json
import os
import select
import signal
import time
from pathlib import Path
from subprocess import PIPE

import pytest
from harness import PYTHON, wait_until
from unread import HOLD_UNREAD, SEND_UNREAD, leave_unread, strike_in_hand_back, watch_for_recall

PORT = 7000

# When told to, leaves the unread bytes to `head`.
SERVER = HOLD_UNREAD + """
input()
os.dup2(connection.fileno(), 0)
os.execve("/usr/bin/head", ["head", "-c", "6"], {})
"""

CLIENT = SEND_UNREAD + """
assert connection.recv(1) == b""
"""


@contextlib.contextmanager
def stopped(process):
    os.kill(process, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process, signal.SIGCONT)


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP], ids=["dead", "paused-then-killed"])
def test_a_recall_outlasts_the_agents_absence(make_lab, fate):
    lab = make_lab(1, 2)
    server = lab.serve("vm0", PORT, PYTHON, "-c", SERVER, PORT, stdin=PIPE)
    client = lab.start("vm1", PYTHON, "-c", CLIENT, lab.addr("vm0"), PORT, stdin=PIPE)
    leave_unread(lab, server, client)
    agent = json.loads(lab.cli("status", "--json").stdout)["hosts"][0]
    with stopped(agent["pid"]):
        os.kill(agent["worker_pid"], fate)
        print(file=server.stdin, flush=True)
        time.sleep(2)
        server.assert_running()
        if fate == signal.SIGSTOP:
            os.kill(agent["worker_pid"], signal.SIGKILL)
    assert server.finish().endswith("unread")
    client.finish()


# The start of each client of GREETER. The exchanges move a connection to rings, and each round needs a
# new one, since a socket that has changed hands stays on TCP.
GREETED = """
import ctypes, os, select, signal, socket, subprocess, sys, time
connection = None
def exchange():
    connection.send(b"x")
    connection.recv(1)
    time.sleep(0.0005)
def leave_hello_unread(exchanges=100):
    global connection
    is_first = connection is None
    connection = socket.create_connection(sys.argv[1:3])
    while is_first and "nearwire-channel" not in open("/proc/self/maps").read():
        exchange()
    for _ in range(exchanges):
        exchange()
    connection.send(b".")
    select.select([connection], [], [])
"""

# Leaves "hello" unread, and kills a child that is giving the socket to another program after `delay`.
KILLER = GREETED + """
for delay in map(float, sys.argv[4:]):
    leave_hello_unread()
    print("unread", flush=True)
    if delay > 0.1:
        input()
    if sys.argv[3] == "vfork":
        assert subprocess.run(["/bin/sleep", "100"], stdin=connection, env={}).returncode == -9
    else:
        if (child := os.fork()) == 0:
            os.dup2(connection.fileno(), 0)
            os.execve("/bin/sleep", ["sleep", "100"], {})
        time.sleep(delay)
        os.kill(child, 9)
        os.wait()
    if sys.argv[3] == "fork-then-vfork":
        assert subprocess.check_output(["head", "-c", "2"], stdin=connection, env={}) == b"he"
    else:
        assert connection.recv(2) == b"he"
    print("killed", flush=True)
    if delay > 0.1:
        input()
    connection.send(b"!")
    assert connection.recv(9, socket.MSG_WAITALL) == b"llo world"
"""

GREETER = """
import socket, sys
listener = socket.create_server(("", int(sys.argv[1])))
while True:
    with listener.accept()[0] as connection:
        while byte := connection.recv(1):
            connection.send({b".": b"hello", b"!": b" world"}.get(byte, byte))
"""
# A writer that waits in a call recalls its own bytes. This one leaves that to the agent.
NAPPING_GREETER = "import time" + GREETER + "            time.sleep(0.1) if byte == b'.' else None\n"


@pytest.mark.parametrize("way", ["fork", "vfork"])
def test_a_child_is_killed_while_it_waits_for_a_paused_agent(make_lab, way):
    lab = make_lab(1, 2)
    lab.serve("vm0", PORT, PYTHON, "-c", GREETER, PORT)
    client = lab.start("vm1", PYTHON, "-c", KILLER, lab.addr("vm0"), PORT, way, 0.3, stdin=PIPE)
    client.wait_for_output("unread")
    lab.cli("lab", "pause", "host0")
    print(file=client.stdin, flush=True)
    if way == "vfork":
        children = Path(f"/proc/{client.pid}/task/{client.pid}/children")
        wait_until(children.read_text, "the child")
        time.sleep(0.3)
        os.kill(int(children.read_text()), signal.SIGKILL)
    client.wait_for_output("killed")
    lab.cli("lab", "resume", "host0")
    time.sleep(0.5)
    print(file=client.stdin, flush=True)
    client.finish()
    assert lab.totals()["shm_bytes"] > 0


@pytest.mark.parametrize("way", ["fork", "fork-then-vfork"])
def test_children_are_killed_at_every_moment_of_a_recall(make_lab, way):
    lab = make_lab(1, 2)
    lab.serve("vm0", PORT, PYTHON, "-c", GREETER, PORT)
    lab.run("vm1", PYTHON, "-c", KILLER, lab.addr("vm0"), PORT, way, *(step / 5000 for step in range(50)))
    assert lab.totals()["shm_bytes"] > 0


# Kills a child as it enters one system call of its first use of the socket, while the peer sleeps.
STEPPER = GREETED + """
ptrace, TRACE_ME, RUN_TO_CALL = ctypes.CDLL(None).ptrace, 0, 24
leave_hello_unread(exchanges=200)
time.sleep(0.1)
if (child := os.fork()) == 0:
    ptrace(TRACE_ME, 0, None, None)
    signal.raise_signal(signal.SIGSTOP)
    connection.recv(1, socket.MSG_PEEK)
    while True:
        os.getppid()
for _ in range(2 * int(sys.argv[3]) + 1):
    os.wait()
    ptrace(RUN_TO_CALL, child, None, None)
os.wait()
os.kill(child, 9)
os.wait()
signal.alarm(20)
connection.send(b"!")
assert connection.recv(11, socket.MSG_WAITALL) == b"hello world"
"""


def test_a_child_is_killed_at_each_call_that_ends_its_rings(make_lab):
    lab = make_lab(1, 2)
    for calls in range(12):
        lab.serve("vm0", PORT + calls, PYTHON, "-c", GREETER, PORT + calls)
        lab.run("vm1", PYTHON, "-c", STEPPER, lab.addr("vm0"), PORT + calls, calls)
    assert lab.totals()["shm_bytes"] > 0


# Kills one child after another, each a system call further into its read of all the unread bytes. A close
# that reset a connection would end GREETER.
READ_STEPPER = GREETED + """
ptrace, TRACE_ME, RUN_TO_CALL = ctypes.CDLL(None).ptrace, 0, 24
for calls in range(300):
    leave_hello_unread()
    if (child := os.fork()) == 0:
        ptrace(TRACE_ME, 0, None, None)
        signal.raise_signal(signal.SIGSTOP)
        connection.recv(5)
        while True:
            os.getppid()
    for _ in range(2 * calls + 1):
        os.wait()
        ptrace(RUN_TO_CALL, child, None, None)
    os.wait()
    os.kill(child, 9)
    os.wait()
    connection.send(b"!")
    came = b""
    while not came.endswith(b"world"):
        came += connection.recv(1) or sys.exit("an early end")
    assert came in (b"hello world", b" world")
    connection.close()
    if calls >= 29 and came == b" world":
        break
assert came == b" world", "no child got to the end of its read"
leave_hello_unread()
"""


def test_a_close_is_clean_after_a_child_is_killed_at_each_call_of_its_read(make_lab):
    lab = make_lab(1, 2)
    lab.serve("vm0", PORT, PYTHON, "-c", GREETER, PORT)
    lab.run("vm1", PYTHON, "-c", READ_STEPPER, lab.addr("vm0"), PORT)
    assert lab.totals()["shm_bytes"] > 0


# For each line of input, has "hello" left unread, and gives the socket to `head`.
SPAWNER = GREETED + """
for line in sys.stdin:
    leave_hello_unread()
    connection.send(b"!")
    assert subprocess.check_output(["head", "-c", "11"], stdin=connection, env={}) == b"hello world"
    print(flush=True)
"""


@pytest.mark.parametrize(
    "blow", [signal.SIGKILL, signal.SIGTERM, signal.SIGINT], ids=["killed", "restarted", "stopped"]
)
def test_the_agent_ends_in_the_middle_of_recalls(make_lab, blow):
    lab = make_lab(1, 2)
    # Otherwise the rings that each blow cuts short count as losses, and later connections stay on TCP.
    eager = {"NEARWIRE_EAGER": "1"}
    lab.serve("vm0", PORT, PYTHON, "-c", NAPPING_GREETER, PORT, env=eager)
    spawner = [PYTHON, "-c", SPAWNER, lab.addr("vm0"), PORT]
    client = lab.start("vm1", *spawner, stdin=PIPE, stdout=PIPE, env=eager)
    begin = functools.partial(print, file=client.stdin, flush=True)
    blows, deadline = 0, time.monotonic() + 400

    def is_over():
        return select.select([client.stdout], [], [], 0)[0]

    while blows < 20:
        assert time.monotonic() < deadline, f"only {blows} recalls were caught under way"
        blows += strike_in_hand_back(lab, "host0", blow, blows * 0.0001, is_over, begin)
        assert client.stdout.readline(), client.output()
    client.finish()


# As SPAWNER, but passes the socket to itself.
PASSER = SPAWNER.replace('subprocess.check_output(["head", "-c", "11"], stdin=connection, env={})', "take()")
PASSER = """
import socket
ours, theirs = socket.socketpair()
def take():
    socket.send_fds(ours, [b"x"], [connection.fileno()])
    with socket.socket(fileno=socket.recv_fds(theirs, 1, 1)[1][0]) as copy:
        return copy.recv(11, socket.MSG_WAITALL)
""" + PASSER


def test_a_passed_socket_outlasts_a_pause_in_its_recall(make_lab):
    lab = make_lab(1, 2)
    lab.serve("vm0", PORT, PYTHON, "-c", NAPPING_GREETER, PORT)
    client = lab.start("vm1", PYTHON, "-c", PASSER, lab.addr("vm0"), PORT, stdin=PIPE, stdout=PIPE)
    agent = json.loads(lab.cli("status", "--json").stdout)["hosts"][0]
    pauses, deadline = 0, time.monotonic() + 120
    while pauses < 5:
        assert time.monotonic() < deadline, f"only {pauses} recalls were caught under way"
        with watch_for_recall(agent["worker_pid"]) as has_begun:
            print(file=client.stdin, flush=True)
            while not select.select([client.stdout], [], [], 0)[0]:
                if has_begun():
                    with stopped(agent["pid"]), stopped(agent["worker_pid"]):
                        time.sleep(1.3)  # longer than a sender waits for a recall
                    pauses += 1
                    break
        assert client.stdout.readline(), client.output()
    client.finish()


def kill_children_and_agents(lab):
    """Returns how many recalls were caught under way."""
    delays = (0.003 + step / 2000 for step in range(30))
    client = lab.start("vm1", PYTHON, "-c", KILLER, lab.addr("vm0"), PORT, "fork", *delays)
    blows = 0
    while client.poll() is None:
        blows += strike_in_hand_back(lab, "host0", signal.SIGKILL, 0, lambda: client.poll() is not None)
    client.finish()
    return blows


def test_children_and_agents_are_killed_in_the_same_recalls(make_lab):
    lab = make_lab(1, 2)
    lab.serve("vm0", PORT, PYTHON, "-c", NAPPING_GREETER, PORT)
    wait_until(lambda: kill_children_and_agents(lab), "a recall to be caught", timeout=120)
    assert lab.totals()["shm_bytes"] > 0
