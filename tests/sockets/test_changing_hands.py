"""A socket with unread ring bytes changes hands with no agent at work, or comes from a checkpoint."""

import json
import os
import re
import signal
import time
from pathlib import Path
from subprocess import PIPE

import pytest
from harness import NEARWIRE, PYTHON, wait_until
from unread import HOLD_UNREAD, SEND_UNREAD, leave_unread

PORT = 7000

# Each way has another process print the six unread bytes.
PRELUDE = """
import subprocess, threading, time
HEAD = ["/usr/bin/head", "-c", "6"]
input()
"""
WAYS = {
    "fork": """
if os.fork() == 0:
    os._exit(os.write(1, connection.recv(6)) - 6)
assert os.wait()[1] == 0
""",
    "exec": """
os.dup2(connection.fileno(), 0)
os.execvp("head", HEAD)
""",
    "exec-through-a-shell": """
os.dup2(connection.fileno(), 700)
os.dup2(connection.fileno(), 0)
os.dup2(connection.fileno(), 300)
# With a socket for its input, bash would read ~/.bashrc.
os.execvp("bash", ["bash", "--norc", "-c", "head -c 2; head -c 2 <&300; exec head -c 2 <&700"])
""",
    "spawn-that-leaves-some": """
subprocess.run(["head", "-c", "2"], stdin=connection, check=True)
os.write(1, connection.recv(4))
""",
    "passing": """
ours, theirs = socket.socketpair()
if os.fork() == 0:
    connection.close()
    os._exit(os.write(1, os.read(socket.recv_fds(theirs, 1, 1)[1][0], 6)) - 6)
socket.send_fds(ours, [b"x"], [connection.fileno()])
connection.close()
assert os.wait()[1] == 0
""",
}


# With no agent, only the writer can recall its bytes. It does so in any call, such as this wait.
SEND_AND_WAIT = SEND_UNREAD.replace(
    "sys.stdin.readline()", "select.select([connection, sys.stdin], [], []), sys.stdin.readline()"
)


def hold_unread(lab, program):
    server = lab.serve("vm0", PORT, PYTHON, "-c", HOLD_UNREAD + PRELUDE + program, PORT, stdin=PIPE)
    client = lab.start("vm1", PYTHON, "-c", SEND_AND_WAIT, lab.addr("vm0"), PORT, stdin=PIPE)
    leave_unread(lab, server, client)
    return server


def test_an_idle_child_leaves_its_parents_records_alone(make_lab):
    lab = make_lab(1, 2)
    server = hold_unread(lab, "if os.fork() == 0:\n    print('born', flush=True)\ntime.sleep(60)")
    print(file=server.stdin, flush=True)
    server.wait_for_output("born")
    time.sleep(0.3)  # the agent keeps what it has read for a moment
    listing = json.loads(lab.cli("ss", "--json", "--state-dir", lab.state_folder("host0")).stdout)
    assert {connection["pid"] for connection in listing if connection["vm"] == "vm0"} == {server.pid}


def test_a_drained_process_has_no_locks_to_stop_a_checkpoint(make_lab):
    lab = make_lab(1, 2)
    server = hold_unread(lab, "connection.recv(6)\nconnection.send(b'x')\nprint('read', flush=True)\ninput()")
    lab.cli("agent", "drain")
    print(file=server.stdin, flush=True)
    server.wait_for_output("\nread")
    records = [path.read_text() for path in Path(f"/proc/{server.pid}/fdinfo").iterdir()]
    assert [record for record in records if "lock:" in record] == []


def pause_agent(lab):
    lab.cli("lab", "pause", "host0")


def stop_agent(lab, number=signal.SIGTERM):
    os.kill(json.loads(lab.cli("status", "--json").stdout)["hosts"][0]["pid"], number)
    folder = lab.state_folder("host0")
    wait_until(lambda: lab.cli("status", "--state-dir", folder, check=False).returncode, "the agent to stop")


def seal_and_stop_agent(lab):
    stop_agent(lab, signal.SIGINT)


def go_on(server):
    print(file=server.stdin, flush=True)


@pytest.mark.parametrize("remove_agent", [pause_agent, stop_agent, seal_and_stop_agent])
@pytest.mark.parametrize("way", WAYS)
def test_a_program_under_nearwire_needs_no_agent(make_lab, way, remove_agent):
    lab = make_lab(1, 2)
    server = hold_unread(lab, WAYS[way])
    remove_agent(lab)
    go_on(server)
    assert server.finish().endswith("holding\nunread")


PASS_TO_ITSELF = """
os.wait() if os.fork() else os._exit(0)
one, other = socket.socketpair()
socket.send_fds(one, [b"x"], [connection.fileno()])
copy = socket.recv_fds(other, 1, 1)[1][0]
print(os.read(copy, 2), connection.recv(2), os.read(copy, 1))
os.close(copy)
print(connection.recv(9))
"""


@pytest.mark.parametrize("remove_agent", [lambda lab: None, pause_agent], ids=["agent", "no-agent"])
def test_a_socket_that_a_process_passes_to_itself_is_a_duplicate(make_lab, remove_agent):
    lab = make_lab(1, 2)
    server = hold_unread(lab, PASS_TO_ITSELF)
    remove_agent(lab)
    go_on(server)
    assert server.finish().endswith("\nb'un' b're' b'a'\nb'd'\n")


# The parent is killed, and leaves the unread bytes to a child that has never used the socket.
ORPHAN = """
if os.fork():
    os.kill(os.getpid(), 9)
print("orphan", flush=True)
if input() == "read":
    assert connection.recv(9) == b"unread"
    connection.close()
os.kill(os.getpid(), 9)
"""
REPORT_END = """
try:
    print(connection.recv(1))
except OSError as error:
    print(type(error).__name__)
"""


@pytest.mark.parametrize("orphan_does, end", [("read", "b''"), ("die", "ConnectionResetError")])
@pytest.mark.parametrize("mover", ["vm0", "vm1"])
def test_an_orphan_gives_the_true_end_after_a_migration(make_lab, mover, orphan_does, end):
    lab = make_lab(2, 2)
    server = lab.serve("vm0", PORT, PYTHON, "-c", HOLD_UNREAD + PRELUDE + ORPHAN, PORT, stdin=PIPE)
    client = lab.start("vm1", PYTHON, "-c", SEND_UNREAD + REPORT_END, lab.addr("vm0"), PORT, stdin=PIPE)
    leave_unread(lab, server, client)
    go_on(server)
    server.wait()
    wait_until(lambda: "orphan" in server.output(), "the child")
    lab.migrate(mover, "host1")
    print(orphan_does, file=server.stdin, flush=True)
    assert client.finish().strip() == end


ORPHAN_THAT_ECHOES = """
if os.fork():
    os.kill(os.getpid(), 9)
input()
assert connection.recv(6) == b"unread"
while connection.send(connection.recv(1)):
    pass
"""
FORK_AND_GO_ON = """
os.wait() if os.fork() else os._exit(0)
print("forked", flush=True)
while connection.send(b"x"):
    connection.recv(1)
"""


def test_a_writer_that_has_forked_returns_to_rings_after_a_seal_that_told_it_nothing(make_lab):
    lab = make_lab(2, 2)
    program = HOLD_UNREAD + PRELUDE + ORPHAN_THAT_ECHOES
    server = lab.serve("vm0", PORT, PYTHON, "-c", program, PORT, stdin=PIPE)
    client = lab.start("vm1", PYTHON, "-c", SEND_UNREAD + FORK_AND_GO_ON, lab.addr("vm0"), PORT, stdin=PIPE)
    leave_unread(lab, server, client)
    # The agent that would have seen to the orphan's socket never hears of the death.
    agent = json.loads(lab.cli("status", "--json").stdout)["hosts"][0]
    for process in (agent["pid"], agent["worker_pid"]):
        os.kill(process, signal.SIGSTOP)
    go_on(server)
    server.wait()
    os.kill(agent["worker_pid"], signal.SIGKILL)
    os.kill(agent["pid"], signal.SIGCONT)
    for host in ("host1", "host0"):
        lab.migrate("vm0", host)
    go_on(client)
    client.wait_for_output("forked")
    go_on(server)
    lab.wait_for_ring_traffic()


SPAWN_MANY = """
connection.recv(6)
for _ in range(20):
    subprocess.run("true", stdin=connection)
    print(open(f"/proc/self/fdinfo/{connection.fileno()}").read().count("lock:"))
"""


def test_programs_that_ignore_an_inherited_socket_pile_up_no_marks(make_lab):
    server = hold_unread(make_lab(1, 2), SPAWN_MANY)
    go_on(server)
    assert server.finish().split()[-20:] == ["0"] * 20


# As a process with the same id left it, if it was killed in the middle of an exec. It names descriptor 1.
STALE_BEQUEST = """
import fcntl, struct
place = (1 << 62) + 22 * (1 << 40) + (os.getpid() << 17) + 2
fcntl.fcntl(connection, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, place, 1, 0))
"""


FAILING_EXEC = """
connection.set_inheritable(True)
copy = os.dup2(connection.fileno(), 300)
try:
    os.execv("/etc/passwd", ["passwd"])
except PermissionError:
    os.write(1, os.read(copy, 2) + connection.recv(4))
print(connection.send(b"x"), connection.getpeername() == socket.socket(fileno=copy).getpeername())
"""


@pytest.mark.parametrize("stop", [stop_agent, seal_and_stop_agent])
def test_an_exec_that_fails_with_no_agent_leaves_the_socket_as_it_was(make_lab, stop):
    lab = make_lab(1, 2)
    server = hold_unread(lab, FAILING_EXEC)
    stop(lab)
    go_on(server)
    assert server.finish().endswith("holding\nunread1 True\n")


IDLE_OUTSIDER = """
subprocess.run(["/bin/true"], stdin=connection, env={}, check=True)
os.write(1, connection.recv(6))
"""


@pytest.mark.parametrize("stop", [stop_agent, seal_and_stop_agent])
def test_a_helper_outside_nearwire_costs_its_parent_nothing_with_no_agent(make_lab, stop):
    lab = make_lab(1, 2)
    server = hold_unread(lab, IDLE_OUTSIDER)
    stop(lab)
    go_on(server)
    assert server.finish().endswith("holding\nunread")


def test_a_dead_processs_bequest_costs_no_byte(make_lab):
    server = hold_unread(make_lab(1, 2), STALE_BEQUEST + WAYS["exec"])
    go_on(server)
    assert server.finish().endswith("holding\nunread")


@pytest.mark.parametrize("is_agent_paused", [False, True])
def test_a_program_under_nearwire_gets_the_socket_as_it_is(make_lab, is_agent_paused):
    lab = make_lab(1, 2)
    heir = "import os; print(os.read(0, 6).decode(), os.fstat(0).st_atime_ns)"
    program = f"""
print(os.fstat(connection.fileno()).st_atime_ns, flush=True)
os.dup2(connection.fileno(), 0)
os.execv(sys.executable, [sys.executable, "-c", {heir!r}])
"""
    server = hold_unread(lab, program)
    if is_agent_paused:
        pause_agent(lab)
    go_on(server)
    stamp_before, read, stamp_after = server.finish().split()[-3:]
    assert read == "unread"
    assert stamp_after == stamp_before


BYSTANDER = """
def is_child_before_its_exec():
    children = open(f"/proc/self/task/{os.getpid()}/children").read().split()
    return os.path.realpath(sys.executable) in [os.path.realpath(f"/proc/{child}/exe") for child in children]
def look_on():
    while True:
        was_waiting = is_child_before_its_exec()
        socket.socket().close()
        print("in the wait" if was_waiting and is_child_before_its_exec() else "outside it", flush=True)
        time.sleep(0.01)
threading.Thread(target=look_on, daemon=True).start()
import ctypes
connection.set_inheritable(True)
os.environ.clear()
status = ctypes.CDLL(None).system(b"head -c 6 <&%d" % connection.fileno())
os.write(1, b"head failed" if status else b"head succeeded")
"""


def test_a_wait_for_a_recall_stalls_no_other_thread(make_lab):
    """The agent is paused and the writer makes no call, until the test lets it end."""
    lab = make_lab(1, 2)
    server = lab.serve("vm0", PORT, PYTHON, "-c", HOLD_UNREAD + PRELUDE + BYSTANDER, PORT, stdin=PIPE)
    client = lab.start("vm1", PYTHON, "-c", SEND_UNREAD, lab.addr("vm0"), PORT, stdin=PIPE)
    leave_unread(lab, server, client)
    pause_agent(lab)
    go_on(server)
    wait_until(lambda: server.output().count("in the wait") >= 3, "the other thread to go on")
    assert "head" not in server.output()
    client.finish()
    assert re.search("unread.*head succeeded", server.finish(), re.DOTALL)


TAKER = """
import ctypes, os, sys
taken = ctypes.CDLL(None, use_errno=True).syscall(438, os.pidfd_open(int(sys.argv[1])), int(sys.argv[2]), 0)
print(os.read(taken, 2).decode() if taken >= 0 else os.strerror(ctypes.get_errno()))
"""
AWAIT_TAKER = """
print(f"descriptor {connection.fileno()}", flush=True)
input()
print(connection.recv(9).decode())
"""
EXEC_FIRST = f"""
connection.set_inheritable(True)
heir = "import socket; connection = socket.socket(fileno=%d)" % connection.fileno() + {AWAIT_TAKER!r}
os.execv(sys.executable, [sys.executable, "-c", heir])
"""


@pytest.mark.parametrize("where", ["ring", "sealed-ring", "saved"])
def test_pidfd_getfd_takes_bytes_from_a_holder_that_makes_no_call(make_lab, where):
    lab = make_lab(2, 2)
    server = hold_unread(lab, EXEC_FIRST if where == "saved" else AWAIT_TAKER)
    go_on(server)
    server.wait_for_output("descriptor")
    if where == "sealed-ring":
        lab.migrate("vm0", "host1")
    assert lab.run("vm0", PYTHON, "-c", TAKER, server.pid, server.output().split()[-1]).stdout == "un\n"
    go_on(server)
    assert server.finish().endswith("\nread\n")


# Greets, and replaces the socket with one that TCP_REPAIR has made, as a restore from a checkpoint does.
RESTORE = """
import ctypes, os, socket, sys, time
REPAIR, QUEUE, SEQUENCE = 19, 20, 21
def restore(old):
    old.setsockopt(6, REPAIR, 1)
    here, there, ends = old.getsockname(), old.getpeername(), []
    for queue in 1, 2:
        old.setsockopt(6, QUEUE, queue)
        ends.append(old.getsockopt(6, SEQUENCE))
    old.close()
    new = socket.socket()
    new.setsockopt(6, REPAIR, 1)
    for queue, end in zip((1, 2), ends):
        new.setsockopt(6, QUEUE, queue)
        new.setsockopt(6, SEQUENCE, end)
    new.bind(here)
    new.connect(there)
    new.setsockopt(6, REPAIR, 0)
    return new
with socket.create_server(("", int(sys.argv[1]))) as listener:
    connection = listener.accept()[0]
connection.send(b"greeting")
time.sleep(0.3)
connection = restore(connection)
connection.set_inheritable(True)
print("restored", flush=True)
os.execv(sys.argv[2], sys.argv[2:] + [str(connection.fileno())])
"""
COUNT = """
import socket, sys
connection = socket.socket(fileno=int(sys.argv[1]))
connection.setsockopt(6, socket.TCP_NODELAY, 1)
for number in range(0, 1000, 2):
    connection.recv(1)
    connection.send(b"%8d" % number)
    connection.send(b"%8d" % (number + 1))
"""
CHECK_ORDER = """
import socket, sys, time
connection = socket.create_connection(sys.argv[1:3])
connection.recv(8)
input()
for number in range(0, 1000, 2):
    connection.send(b"?")
    time.sleep(0.002)
    assert connection.recv(16, socket.MSG_WAITALL) == b"%8d%8d" % (number, number + 1)
"""


@pytest.mark.parametrize("restorer_is_outside", [True, False])
def test_a_restored_socket_keeps_its_order(make_lab, restorer_is_outside):
    lab = make_lab(1, 2)
    heir = [NEARWIRE, "run", "--", PYTHON, "-c", COUNT]
    server = lab.serve("vm0", PORT, PYTHON, "-c", RESTORE, PORT, *heir, plain=restorer_is_outside)
    client = lab.start("vm1", PYTHON, "-c", CHECK_ORDER, lab.addr("vm0"), PORT, stdin=PIPE)
    server.wait_for_output("restored")
    go_on(client)
    client.finish()
    assert lab.totals()["shm_bytes"] == 0
