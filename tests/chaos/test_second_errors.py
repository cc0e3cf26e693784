"""A reader is killed on unread ring bytes, and a second error reaches its writer's socket after the FIN.

The kernel's own read then gives EOF for ever. However the writer next looks, it must see what TCP shows.
"""

import itertools
import json
import signal
from subprocess import PIPE

import pytest
from harness import PYTHON, wait_until

READER = """
import os, socket, sys
connection, _ = socket.create_server(("", int(sys.argv[1]))).accept()
while connection.recv(1, socket.MSG_PEEK) == b".":
    connection.send(connection.recv(1))
connection.send(sys.argv[2].encode())
os.kill(os.getpid(), 9)
"""

WRITER = """
import os, select, socket, subprocess, sys, time
address, port, way, cause = sys.argv[1:]
while (connection := socket.socket()).connect_ex((address, int(port))) != 0:
    time.sleep(0.05)
if cause == "keepalive":
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
poller = select.epoll() if way == "epoll" else select.poll()
poller.register(connection, select.POLLIN)
while not select.select([sys.stdin], [], [], 0.002)[0]:
    connection.send(b".")
    connection.recv(1)
input()
connection.send(b"unread")
print("sent", flush=True)
input()

def outcome(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return error.strerror

seen = []
if way in ("poll", "epoll"):
    seen.append(poller.poll()[0][1])
elif way == "send":
    seen.append(outcome(connection.send, b"x"))
elif way == "option":
    seen.append(connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))
elif way.startswith("exec"):
    environment = {} if way == "exec-outside" else None
    done = subprocess.run(["/bin/cat"], stdin=connection, env=environment, capture_output=True)
    seen += [done.stdout, done.returncode]
elif way == "fork" and os.fork() != 0:
    os.wait()
    os._exit(0)
print("saw", seen + [outcome(connection.recv, 9) for _ in range(3)], flush=True)
"""

WAYS = ["recv", "poll", "epoll", "send", "option", "exec", "exec-outside", "fork"]
CASES = list(itertools.product(WAYS, ["", "last"]))


def destroys_every_socket(lab, vm):
    """`ss --kill` silently misses a closed socket whose FIN is acknowledged just then."""
    lab.run(vm, "ss", "--kill", "--tcp", "state", "all", plain=True)
    return not lab.run(vm, "ss", "-Htn", "state", "all", plain=True).stdout


@pytest.mark.parametrize("cause", ["keepalive", "crash"])
def test_the_writer_sees_a_reset(make_lab, cause):
    lab = make_lab(1, 2)
    readers, writers = [], {}
    for port, (plain, (way, last_words)) in enumerate(itertools.product([True, False], CASES), 7000):
        readers.append(lab.start("vm1", PYTHON, "-c", READER, port, last_words, plain=plain))
        command = (PYTHON, "-c", WRITER, lab.addr("vm1"), port, way, cause)
        writers[plain, way, last_words] = lab.start("vm0", *command, plain=plain, stdin=PIPE)

    def rings_in_use():
        ends = json.loads(lab.cli("ss", "--json", "vm0").stdout)
        return sum(end["shm_sent"] > 10 for end in ends)

    wait_until(lambda: rings_in_use() == len(CASES), "every connection to use its ring")
    for writer in writers.values():
        print(file=writer.stdin, flush=True)
        writer.wait_for_output("sent")
    assert {reader.wait(60) for reader in readers} == {-signal.SIGKILL}
    if cause == "crash":
        lab.cli("lab", "crash", "vm1")
    else:
        # The dead readers' sockets would answer keepalives for another minute.
        wait_until(lambda: destroys_every_socket(lab, "vm1"), "the readers' sockets to go")
    half_closed = ("ss", "-Htn", "state", "close-wait")
    wait_until(lambda: not lab.run("vm0", *half_closed, plain=True).stdout, "the errors")

    def seen_by(plain):
        for case in CASES:
            print(file=writers[plain, *case].stdin, flush=True)
        return {case: writers[plain, *case].finish().splitlines()[-1] for case in CASES}

    assert seen_by(plain=False) == seen_by(plain=True)
