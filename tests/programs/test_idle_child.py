"""A parent keeps its rings beside a child that leaves the sockets alone, and the child loses nothing."""

import contextlib
import json
import os
import re
import resource
import signal
import time
from pathlib import Path
from subprocess import PIPE

import pytest
import tracing
from harness import PYTHON, wait_until
from migrator import Migrator
from ordeal import CLIENT, PEERS, PORT, SERVER
from test_stores import FOREVER, Redis

CONNECTIONS = 20  # of the busy Redis

CALLER = """
import itertools, select, socket, sys
link = socket.create_connection((sys.argv[1], int(sys.argv[2])), timeout=20)
answers = link.makefile("rb")
for number in itertools.count():
    link.sendall(line := b"request %d\\n" % number)
    answer = answers.readline()
    if sys.argv[3] == "last read" and answer == line[:3]:
        sys.exit(print("answered"))
    assert answer == line
    if select.select([sys.stdin], [], [], 0)[0]:
        break
print("answered", flush=True)
link.shutdown(socket.SHUT_WR)
assert answers.read() == b""
"""


def await_ring_bytes(lab, count):
    enough = lab.totals()["shm_bytes"] + count
    wait_until(lambda: lab.totals()["shm_bytes"] > enough, "bytes to flow on rings")


def tell(server, order, answer):
    server.stdin.write(order + "\n")
    server.stdin.flush()
    server.wait_for_output(answer)


def fork_and_stop(lab, server, order):
    await_ring_bytes(lab, 50_000)
    tell(server, "fork", "child")
    await_ring_bytes(lab, 10_000)
    tell(server, order, "stopped")


def leave_answer_unread(lab, server, caller):
    lab.cli("lab", "pause", "host0")
    os.kill(caller.pid, signal.SIGSTOP)
    os.waitpid(caller.pid, os.WUNTRACED)
    tell(server, "answer", "answered")


@contextlib.contextmanager
def child_takes_over(lab, first_call="read", order="stop"):
    """In the block, part of a request is unread in the parent's ring. The child must then answer the rest."""
    server = lab.serve(SERVER, PORT, PYTHON, PEERS / "idle_child.py", PORT, first_call, stdin=PIPE)
    caller = lab.start(CLIENT, PYTHON, "-c", CALLER, lab.addr(SERVER), PORT, first_call, stdin=PIPE)
    fork_and_stop(lab, server, order)
    server.caller, server.needs_agent = caller, False
    yield server
    wake_child(server)
    caller.stdin.close()
    if server.needs_agent:
        time.sleep(6)  # longer than the child would wait for an agent that runs
        lab.cli("lab", "resume", "host0")
    caller.wait_for_output("answered", timeout=15)
    server.stdin.close()
    caller.finish()


@pytest.mark.parametrize(
    "first_call", ["read", "select", "poll", "epoll", "exec", "fork", "pass", "daemon", "sandbox"]
)
def test_any_first_call_finds_the_unread_bytes(lab, first_call):
    with child_takes_over(lab, first_call):
        pass


@pytest.mark.parametrize("parent", ["wait", "close", "fork", "exit", "kill"])
@pytest.mark.parametrize("fault", ["none", "frozen-agent", "migration"])
def test_the_child_needs_either_its_parent_or_the_agent(lab, parent, fault):
    with child_takes_over(lab) as server:
        server.needs_agent = (parent, fault) == ("kill", "frozen-agent")
        if fault == "frozen-agent":
            lab.cli("lab", "pause", "host0")
        if fault == "migration":
            lab.migrate(SERVER, "host1")
            lab.verify()
        tell(server, parent, "obeyed")
        if parent in ("exit", "kill"):
            server.wait(10)


@pytest.mark.parametrize("first_call", ["read", "last read"])
@pytest.mark.parametrize("vm", [CLIENT, SERVER])
def test_an_orphan_keeps_the_bytes_through_a_migration(lab, vm, first_call):
    with child_takes_over(lab, first_call) as server:
        tell(server, "kill", "obeyed")
        server.wait(10)
        lab.migrate(vm, "host1")
        lab.verify()


def child_of(server):
    return int(re.search(r"child (\d+)", server.output())[1])


def wake_child(server):
    gate = re.search(r"gate (\d+)", server.output())[1]
    Path(f"/proc/{child_of(server)}/fd/{gate}").write_text(".")


def test_a_child_that_can_map_no_more_memory(lab):
    with child_takes_over(lab) as server:
        resource.prlimit(child_of(server), resource.RLIMIT_AS, (1, 1))


SENDMSG, SETSOCKOPT, PPOLL, SO_LINGER = 46, 54, 271, 13


def is_recall(number, *_):
    return number == SENDMSG


def is_linger(number, _descriptor, _level, option, *_):
    return (number, option) == (SETSOCKOPT, SO_LINGER)


MOMENTS = {"frozen": [is_recall], "sent": [is_recall, is_linger]}


@pytest.mark.parametrize("moment", MOMENTS)
@pytest.mark.parametrize("agent", ["frozen", "back"])
def test_a_parent_is_killed_while_it_recalls_its_answer(lab, moment, agent):
    with child_takes_over(lab, order="stop with no answer") as server:
        leave_answer_unread(lab, server, server.caller)
        tracing.seize(server.pid)
        print("set linger", file=server.stdin, flush=True)
        for is_wanted in MOMENTS[moment]:
            tracing.run_to_call(server.pid, is_wanted)
        server.kill()
        server.wait(10)
        server.needs_agent = agent == "frozen"
        if agent == "back":
            lab.cli("lab", "resume", "host0")
            lab.migrate(SERVER, "host1")
        os.kill(server.caller.pid, signal.SIGCONT)


LEAVER = """
import select, socket, sys
link = socket.create_connection((sys.argv[1], int(sys.argv[2])))
while not select.select([sys.stdin], [], [], 0)[0]:
    link.send(b"abc")
    answer = link.recv(3, socket.MSG_WAITALL)
    assert b"abc".startswith(answer), answer
    assert answer == b"abc", link.recv(1)  # which raises, if a reset cut it short
link.shutdown(socket.SHUT_WR)
print("the rest is", link.makefile("rb").read())
"""


def leave_child_an_unread_answer(lab):
    server = lab.serve(SERVER, PORT, PYTHON, PEERS / "idle_child.py", PORT, "exec", stdin=PIPE)
    caller = lab.start(CLIENT, PYTHON, "-c", LEAVER, lab.addr(SERVER), PORT, stdin=PIPE)
    fork_and_stop(lab, server, "stop with no answer")
    leave_answer_unread(lab, server, caller)
    return server, caller


def expect_clean_end(server, caller, rest):
    wait_until(lambda: Path(f"/proc/{child_of(server)}/comm").read_text() == "cat\n", "the exec")
    caller.stdin.close()
    os.kill(caller.pid, signal.SIGCONT)
    wait_until(lambda: not Path(f"/proc/{child_of(server)}/exe").exists(), "the program's end")
    server.stdin.close()
    caller.finish()
    server.wait(30)
    assert "reset" not in server.output() and f"the rest is {rest}" in caller.output()


@pytest.mark.parametrize("parent", ["exit", "close", "wait", "write", "shutdown", "fork"])
def test_an_executed_program_gets_a_clean_end_from_a_peer_that_read_late(lab, parent):
    server, caller = leave_child_an_unread_answer(lab)
    tell(server, parent, "obeyed")
    wake_child(server)
    expect_clean_end(server, caller, b"more" if parent == "write" else b"")


def is_nap(number, _descriptors, count, *_):
    return (number, count) == (PPOLL, 0)


def give_order_in_childs_wait(server, order):
    """Returns with the child stopped as it waits for its parent's recall, and the order obeyed."""
    tracing.seize(child_of(server))
    wake_child(server)
    tracing.run_to_call(child_of(server), is_nap)
    tell(server, order, "obeyed")


@pytest.mark.parametrize("parent", ["write", "shutdown", "fork"])
def test_a_parent_goes_on_while_its_child_waits_for_the_recall(lab, parent):
    server, caller = leave_child_an_unread_answer(lab)
    give_order_in_childs_wait(server, parent)
    tracing.let_go(child_of(server))
    expect_clean_end(server, caller, b"more" if parent == "write" else b"")


@pytest.mark.parametrize("parent", ["write", "shutdown"])
def test_a_child_that_is_killed_in_that_wait_leaves_no_gap(lab, parent):
    server, caller = leave_child_an_unread_answer(lab)
    give_order_in_childs_wait(server, parent)
    tracing.kill_after(child_of(server), 0)
    caller.stdin.close()
    os.kill(caller.pid, signal.SIGCONT)
    wait_until(lambda: "ESTAB" not in lab.run(SERVER, "ss", "-Htn", plain=True).stdout, "the caller's FIN")
    server.stdin.close()
    server.wait(30)
    caller.finish()
    assert f"the rest is {b'more' if parent == 'write' else b''}" in caller.output()


def start_slow_save(redis):
    redis.ask("config", "set", "rdb-key-save-delay", 1_000_000)
    assert redis.ask("bgsave") == "Background saving started"
    pid = redis.process.pid
    return int(Path(f"/proc/{pid}/task/{pid}/children").read_text())


def channels_of(process):
    """The whole content of each channel that it maps."""
    lines = Path(f"/proc/{process}/maps").read_text().splitlines()
    spans = [line.split()[0] for line in lines if "nearwire-channel" in line]
    return [Path(f"/proc/{process}/map_files/{span}").read_bytes() for span in spans]


def end_save(redis, child):
    os.kill(child, signal.SIGUSR1)
    wait_until(lambda: redis.info()["rdb_bgsave_in_progress"] == "0", "the end of the save")


def await_every_ring(lab):
    def count():
        return sum(row["path"] == "shm" for row in json.loads(lab.cli("ss", SERVER, "--json").stdout))

    wait_until(lambda: count() >= CONNECTIONS, "rings for every connection")


def save_beside_rings(lab, redis):
    await_every_ring(lab)  # one that has yet to return from the last save would stay on TCP in this one
    await_ring_bytes(lab, 100_000)
    child = start_slow_save(redis)
    await_every_ring(lab)
    with lab.on_rings(share=0.95):
        await_ring_bytes(lab, 5_000_000)
    return child


@pytest.fixture
def busy_redis(lab, folder):
    redis = Redis(lab, SERVER, folder)
    redis.ask("debug", "populate", 1000)
    work = ["-q", "-c", CONNECTIONS, "-n", FOREVER, "-t", "set"]
    load = lab.start(CLIENT, "redis-benchmark", *redis.where, *work)
    yield redis
    load.assert_running()


def test_redis_keeps_its_rings_during_bgsave(lab, busy_redis):
    child = save_beside_rings(lab, busy_redis)
    with Migrator(lab, (CLIENT, SERVER), 20) as migrator:
        for rounds in range(1, FOREVER):
            end_save(busy_redis, child)
            counter = lab.start(CLIENT, "redis-benchmark", *busy_redis.where, "-n", 30000, "incr", "counter")
            child = start_slow_save(busy_redis)
            counter.finish()
            assert busy_redis.ask("get", "counter") == str(rounds * 30000)
            if not migrator.running():
                break
    lab.verify()
    end_save(busy_redis, child)
    save_beside_rings(lab, busy_redis)


ONE_BUSY_AND_OTHERS = """
import select, socket, sys

def echo(link, word):
    link.sendall(b"echo %s\\r\\n" % word)
    assert word in link.recv(1000)

busy = socket.create_connection((sys.argv[1], int(sys.argv[2])))
while True:
    echo(busy, b"HELD")
    if select.select([sys.stdin], [], [], 0)[0]:
        secret = input().encode() * 25
        with socket.create_connection(busy.getpeername()) as other:
            while not select.select([sys.stdin], [], [], 0)[0]:
                echo(other, secret)
            for _ in range(3000):
                echo(other, secret)
        print(input(), flush=True)
"""


def test_the_child_sees_no_connection(lab, folder):
    redis = Redis(lab, SERVER, folder)
    redis.ask("debug", "populate", 1000)
    caller = lab.start(CLIENT, PYTHON, "-c", ONE_BUSY_AND_OTHERS, lab.addr(SERVER), PORT, stdin=PIPE)

    def is_in_parents_channel(text):
        return any(text.encode() in channel for channel in channels_of(redis.process.pid))

    def use_another_connection(name):
        print(secret := f"SECRET-{name}", file=caller.stdin, flush=True)
        wait_until(lambda: is_in_parents_channel(secret), f"the {name} connection to use rings")
        tell(caller, name, name)

    use_another_connection("earlier")
    assert is_in_parents_channel("SECRET")
    await_ring_bytes(lab, 100_000)
    child = start_slow_save(redis)
    use_another_connection("later")
    await_ring_bytes(lab, 10_000)
    assert is_in_parents_channel("SECRET")
    assert channels_of(child) == []
