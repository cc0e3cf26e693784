"""A reader dies on unread ring bytes while its host's agent is paused or recovering."""

import contextlib
import json
import os
import select
import signal
import time
from subprocess import PIPE

import pytest
import tracing
from harness import PYTHON, wait_until
from unread import HOLD_UNREAD, SEND_UNREAD, leave_unread

PORT = 7000

# When told to, reads the rest and exits.
READER = HOLD_UNREAD + """
if input() == "read":
    assert connection.recv(100) == b"unread"
else:
    os.kill(os.getpid(), 9)
"""

# The holder that is named reports how the connection ends.
FORKER = SEND_UNREAD + """
child = os.fork()
if (child == 0) != (sys.argv[3] == "child"):
    connection.close()
    os._exit(os.wait()[1] if child else 0)
print("forked", flush=True)
if sys.argv[3] == "poller":
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    print("error" if poller.poll()[0][1] & select.POLLERR else "no error")
try:
    print("end", connection.recv(1))
except OSError as error:
    print("end", type(error).__name__)
"""

SPAWNER = SEND_UNREAD + """
import subprocess
print("spawning", flush=True)
print(subprocess.run(["cat"], stdin=connection, capture_output=True).stderr.decode() or "clean")
"""

WRITER = SEND_UNREAD + """
try:
    connection.send(b"more")
except OSError as error:
    print(type(error).__name__)
"""

# The pipe keeps the set busy.
EDGE_WATCHER = SEND_UNREAD + """
epoll = select.epoll()
epoll.register(connection, select.EPOLLIN | select.EPOLLET)
epoll.register(os.pipe()[1], select.EPOLLOUT)
print([events for _ in range(3) for number, events in epoll.poll(0) if number == connection.fileno()])
"""


@contextlib.contextmanager
def paused_agent(lab):
    agent = json.loads(lab.cli("status", "--json").stdout)["hosts"][0]
    paused = [agent["pid"], agent["worker_pid"]]
    try:
        for process in paused:
            os.kill(process, signal.SIGSTOP)
        yield
    finally:
        for process in reversed(paused):
            os.kill(process, signal.SIGCONT)


@contextlib.contextmanager
def unread_bytes_and_no_agent(lab, program, *arguments, reads=READER):
    reader = lab.serve("vm0", PORT, PYTHON, "-c", reads, PORT, stdin=PIPE)
    writer = lab.start("vm1", PYTHON, "-c", program, lab.addr("vm0"), PORT, *arguments, stdin=PIPE)
    leave_unread(lab, reader, writer)
    with paused_agent(lab):
        yield reader, writer


def test_a_write_after_the_death_fails(make_lab):
    with unread_bytes_and_no_agent(make_lab(1, 2), WRITER) as (reader, writer):
        print("die", file=reader.stdin, flush=True)
        reader.wait()
        print(file=writer.stdin, flush=True)
        assert writer.finish().strip() == "ConnectionResetError"


# An option that only the kernel can honour ends the rings.
LEAVER = SEND_UNREAD + """
assert connection.recv(1) == b""
connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2)
print("left", flush=True)
input()
poller = select.poll()
poller.register(connection, 0)
print(poller.poll(20_000)[0][1])
"""


def test_a_half_closed_readers_death_breaks_the_pipe_of_a_writer_that_has_left_its_rings(make_lab):
    lab = make_lab(1, 2)
    program = HOLD_UNREAD + "input()\nconnection.shutdown(socket.SHUT_WR)\ninput()"
    with unread_bytes_and_no_agent(lab, LEAVER, reads=program) as (reader, writer):
        for end in (reader, writer):
            print(file=end.stdin, flush=True)
        writer.wait_for_output("left")
        reader.kill()
        reader.wait()
    wait_until(lambda: lab.totals()["shm_connections"] == 0, "the agent to seal the channel")
    print(file=writer.stdin, flush=True)
    assert int(writer.finish().split()[-1]) == select.POLLERR | select.POLLHUP


def test_the_death_is_one_edge_in_a_busy_set(make_lab):
    with unread_bytes_and_no_agent(make_lab(1, 2), EDGE_WATCHER) as (reader, writer):
        print("die", file=reader.stdin, flush=True)
        reader.wait()
        print(file=writer.stdin, flush=True)
        assert json.loads(writer.finish()) == [select.EPOLLIN | select.EPOLLERR | select.EPOLLHUP]


@pytest.mark.parametrize(
    "holder, reader_does, outcome",
    [
        ("parent", "die", "end ConnectionResetError"),
        ("child", "die", "end ConnectionResetError"),
        ("poller", "die", "error\nend ConnectionResetError"),
        ("poller", "read", "no error\nend b''"),
        ("child", "read", "end b''"),
    ],
    ids=["parent", "child", "poller", "nothing-lost", "nothing-lost-in-child"],
)
def test_after_a_fork_the_end_is_clean_only_if_no_byte_was_lost(make_lab, holder, reader_does, outcome):
    with unread_bytes_and_no_agent(make_lab(1, 2), FORKER, holder) as (reader, writer):
        print(file=writer.stdin, flush=True)
        writer.wait_for_output("forked")
        print(reader_does, file=reader.stdin, flush=True)
        assert writer.finish().strip() == "forked\n" + outcome


@pytest.mark.parametrize("reader_does, outcome", [("die", "reset by peer"), ("read", "clean")])
def test_another_program_gets_the_true_end_once_the_agent_is_back(make_lab, reader_does, outcome):
    with unread_bytes_and_no_agent(make_lab(1, 2), SPAWNER) as (reader, writer):
        print(file=writer.stdin, flush=True)
        writer.wait_for_output("spawning")
        time.sleep(2)  # longer than the writer waits for its bytes to be guarded
        print(reader_does, file=reader.stdin, flush=True)
        reader.wait()
    assert writer.finish().strip().endswith(outcome)


@pytest.mark.parametrize("reader_does, outcome", [("die", "ConnectionResetError"), ("read", "b''")])
def test_a_child_takes_its_doubt_through_a_migration(make_lab, reader_does, outcome):
    lab = make_lab(2, 2)
    with unread_bytes_and_no_agent(lab, FORKER, "child") as (reader, writer):
        print(file=writer.stdin, flush=True)
        writer.wait_for_output("forked")
    lab.migrate("vm1", "host1")
    print(reader_does, file=reader.stdin, flush=True)
    assert writer.finish().strip() == "forked\nend " + outcome


# Takes the number of one of Nearwire's descriptors, which makes the library give up its channels.
EVICTOR = SEND_UNREAD + """
os.dup2(0, max(map(int, os.listdir("/proc/self/fd"))))
if sys.argv[3] == "child" and os.fork():
    connection.close()
    os._exit(os.wait()[1])
print("evicted", flush=True)
try:
    print("end", connection.recv(1))
except OSError as error:
    print("end", type(error).__name__)
print(sum("nearwire-channel" in line for line in open("/proc/self/maps")), "channels")
"""


@pytest.mark.parametrize("holder", ["parent", "child"])
@pytest.mark.parametrize("agent", ["away", "back"])
@pytest.mark.parametrize("reader_does, outcome", [("die", "ConnectionResetError"), ("read", "b''")])
def test_a_writer_that_gives_up_its_channel_gets_the_true_end(make_lab, holder, agent, reader_does, outcome):
    lab = make_lab(1, 2)
    with contextlib.ExitStack() as pause:
        reader, writer = pause.enter_context(unread_bytes_and_no_agent(lab, EVICTOR, holder))
        print(file=writer.stdin, flush=True)
        writer.wait_for_output("evicted")
        if agent == "back":
            pause.close()
            wait_until(lambda: lab.totals()["shm_connections"] == 0, "the agent to seal the channel")
        print(reader_does, file=reader.stdin, flush=True)
        assert writer.finish().strip() == f"evicted\nend {outcome}\n0 channels"


# Kills the reader as soon as a new worker has the channel mapped, before it has adopted or sealed it.
KILLER = "input()\n" + SEND_UNREAD + """
reader, supervisor, old_worker = input().split()
def new_worker_has_channel():
    workers = set(open(f"/proc/{supervisor}/task/{supervisor}/children").read().split()) - {old_worker}
    return any("nearwire-channel" in open(f"/proc/{worker}/maps").read() for worker in workers)
print("watching", flush=True)
while not new_worker_has_channel():
    pass
os.kill(int(reader), 9)
try:
    print("end", connection.recv(1))
except OSError as error:
    print("end", type(error).__name__)
"""


def test_a_reader_dies_while_a_new_agent_is_between_the_two_ends(make_lab):
    """The crowd makes the survey of the reader's VM the slower one."""
    lab = make_lab(1, 2)
    writer = lab.start("vm1", PYTHON, "-c", KILLER, lab.addr("vm0"), PORT, stdin=PIPE)
    crowd = lab.start("vm0", "sh", "-c", "for _ in $(seq 300); do sleep 60 & done; echo ready; wait")
    crowd.wait_for_output("ready")
    reader = lab.serve("vm0", PORT, PYTHON, "-c", READER, PORT, stdin=PIPE)
    print(file=writer.stdin, flush=True)
    leave_unread(lab, reader, writer)
    agent = json.loads(lab.cli("status", "--json").stdout)["hosts"][0]
    print(f"\n{reader.pid}", agent["pid"], agent["worker_pid"], file=writer.stdin, flush=True)
    writer.wait_for_output("watching")
    lab.cli("lab", "kill-agent", "host0")
    assert writer.finish().split()[-1] == "ConnectionResetError"


CROWD = 260

CROWDED_READER = f"""
import socket, sys
listener = socket.create_server(("", int(sys.argv[1])), backlog={CROWD})
connections = [listener.accept()[0] for _ in range({CROWD})]
while connections[0].recv(1, socket.MSG_PEEK) != b".":
    [each.send(each.recv(1)) for each in connections]
input()
"""

# The holder that is named reads every connection, and then the other does.
CROWDED_FORKER = f"""
import collections, os, select, socket, sys
connections = [socket.create_connection(sys.argv[1:3]) for _ in range({CROWD})]
while not select.select([sys.stdin], [], [], 0.001)[0]:
    [each.send(b"x") for each in connections], [each.recv(1) for each in connections]
input()
[each.send(b".") for each in connections]
turn, give_turn = os.pipe()
child = os.fork()
if (child == 0) == (sys.argv[3] == "child"):
    print("forked", flush=True)
    input()
else:
    os.read(turn, 1)
def end_of(connection):
    try:
        return connection.recv(1)
    except OSError as error:
        return type(error).__name__
print(dict(collections.Counter(map(end_of, connections))), flush=True)
os.write(give_turn, b"x")
os._exit(child and os.wait()[1])
"""


@pytest.mark.parametrize("first", ["parent", "child"])
def test_each_of_many_resets_goes_to_one_holder(make_lab, first):
    lab = make_lab(1, 2)
    reader = lab.serve("vm0", PORT, PYTHON, "-c", CROWDED_READER, PORT, stdin=PIPE)
    writer = lab.start("vm1", PYTHON, "-c", CROWDED_FORKER, lab.addr("vm0"), PORT, first, stdin=PIPE)
    wait_until(lambda: lab.totals()["shm_connections"] == CROWD, "every connection to take a slot")
    with paused_agent(lab):
        print(file=writer.stdin, flush=True)
        writer.wait_for_output("forked")
        reader.kill()
        reader.wait()
        print(file=writer.stdin, flush=True)
        assert writer.finish().splitlines()[-2:] == [str({"ConnectionResetError": CROWD}), str({b"": CROWD})]


BACKED_UP_READER = HOLD_UNREAD + """
input()
connection.setblocking(False)
try:
    while True:
        connection.send(bytes(65536))
except BlockingIOError:
    print("full", flush=True)
input()
"""

# The parent finds the loss and says nothing. The child then reads to the end.
WATCHING_FORKER = SEND_UNREAD + """
turn, give_turn = os.pipe()
if os.fork():
    print("forked", flush=True)
    poller = select.poll()
    poller.register(connection, 0)
    poller.poll()
    os.write(give_turn, b"x")
    os._exit(os.wait()[1])
os.read(turn, 1)
try:
    while connection.recv(1 << 20):
        pass
    print("clean")
except OSError as error:
    print(type(error).__name__)
"""


def test_a_child_in_doubt_hears_of_a_death_behind_a_backlog(make_lab):
    lab = make_lab(1, 2)
    with unread_bytes_and_no_agent(lab, WATCHING_FORKER, reads=BACKED_UP_READER) as (reader, writer):
        print(file=reader.stdin, flush=True)
        reader.wait_for_output("full")
        print(file=writer.stdin, flush=True)
        writer.wait_for_output("forked")
        reader.kill()
        reader.wait()
    assert writer.finish().split()[-1] == "ConnectionResetError"


# Sends a backlog if asked, and then reads its request and answers, answers without reading, or does nothing.
ANSWERER = HOLD_UNREAD + """
if input() == "backlog":
    connection.send(bytes(1 << 30), socket.MSG_DONTWAIT)
print("ready", flush=True)
steps = input().split()
if "read" in steps:
    assert connection.recv(100) == b"unread"
if "answer" in steps:
    connection.send(b"!")
os.kill(os.getpid(), 9)
"""

HALF_CLOSER = SEND_UNREAD + """
connection.shutdown(socket.SHUT_WR)
if os.fork():
    connection.close()
    os._exit(os.wait()[1])
print("forked", flush=True)
input()
try:
    while connection.recv(1 << 20):
        pass
    print("clean")
except OSError as error:
    print(type(error).__name__)
"""


@pytest.mark.parametrize(
    "before, steps, outcome",
    [
        ("", "read answer", "clean"),
        ("", "read", "clean"),
        ("backlog", "read", "clean"),
        ("", "answer", "ConnectionResetError"),
        ("", "", "ConnectionResetError"),
        ("backlog", "", "ConnectionResetError"),
    ],
)
def test_a_half_closed_writers_child_gets_the_true_end(make_lab, before, steps, outcome):
    with unread_bytes_and_no_agent(make_lab(1, 2), HALF_CLOSER, reads=ANSWERER) as (reader, writer):
        print(before, file=reader.stdin, flush=True)
        reader.wait_for_output("ready")
        print(file=writer.stdin, flush=True)
        writer.wait_for_output("forked")
        print(steps, file=reader.stdin, flush=True)
        reader.wait()
        print(file=writer.stdin, flush=True)
        assert writer.finish().split()[-1] == outcome


# When told to, reads to the end.
LATE_READER = HOLD_UNREAD + """
input()
try:
    while byte := connection.recv(1):
        print(byte.decode(), end="")
except OSError as error:
    print("", type(error).__name__)
"""


def test_a_writer_that_is_killed_in_its_recall_loses_no_byte(make_lab):
    sendmsg, closer = 46, SEND_UNREAD + "connection.close()"
    with unread_bytes_and_no_agent(make_lab(1, 2), closer, reads=LATE_READER) as (reader, writer):
        tracing.seize(writer.pid)
        print(file=writer.stdin, flush=True)
        tracing.run_to_call(writer.pid, lambda call, *rest: call == sendmsg)
        writer.kill()
        writer.wait()
        print(file=reader.stdin, flush=True)
        assert reader.finish().split()[1:] == ["unread"]
