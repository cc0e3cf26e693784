"""A socket that has changed hands reaches rings once the kernel counts no other reference, and not before."""

from subprocess import PIPE

import pytest
from harness import PYTHON
from ordeal import CLIENT, PEERS, PORT, SERVER, endure_checker

# Long enough for many offers.
ROUNDS = 1500

COMMON = f"""
import os, select, socket, subprocess, sys

def echo(rounds={ROUNDS}):
    for _ in range(rounds):
        link.sendall(link.recv(100))

def echo_to_the_end():
    while line := link.recv(100):
        link.sendall(line)

def receive(end):
    return socket.socket(fileno=socket.recv_fds(end, 1, 1)[1][0])
"""

CALLER = """
import itertools, select, socket, sys
link = socket.create_connection((sys.argv[1], int(sys.argv[2])), timeout=20)
for number in itertools.count():
    link.sendall(line := b"%d" % number)
    assert link.recv(100) == line
    if select.select([sys.stdin], [], [], 0.0002)[0]:
        break
"""

WORKER = """
door = socket.create_server(sys.argv[1], family=socket.AF_UNIX)
print("ready", flush=True)
giver, _ = door.accept()
link = receive(giver)
copy, own_set = link.dup(), select.epoll()
own_set.register(link, select.EPOLLIN)
echo()
giver.send(b".")
assert giver.recv(1)
echo_to_the_end()
"""

# It runs without Nearwire. It keeps a reference in the first way, and uses it in the second.
GIVER = """
link, _ = socket.create_server(("", int(sys.argv[2]))).accept()
worker = socket.socket(socket.AF_UNIX)
worker.connect(sys.argv[1])
socket.send_fds(worker, [b"."], [link.fileno()])
{}
worker.recv(1)
{}
print("served", flush=True)
input()
worker.send(b".")
"""

REFERENCES = {
    "descriptor": ("", "echo(1)"),
    "message": (
        "one, other = socket.socketpair(); socket.send_fds(one, [b'.'], [link.fileno()]); link.close()",
        "link = receive(other); echo(1)",
    ),
    "peeked": (
        "one, other = socket.socketpair(); socket.send_fds(one, [b'.'], [link.fileno()]); link.close();"
        "link = socket.socket(fileno=other.recvmsg(1, 99, socket.MSG_PEEK)[1][0][2][0]); other.recv(1)",
        "echo(1)",
    ),
    "io_uring": (
        "import ctypes; call = ctypes.CDLL(None).syscall; ring = call(425, 1, (ctypes.c_char * 120)());"
        "assert call(427, ring, 2, (ctypes.c_int * 1)(link.fileno()), 1) == 0; link.close()",
        "",
    ),
    "taken": (
        "import ctypes; own = os.pidfd_open(os.getpid());"
        "link = socket.socket(fileno=ctypes.CDLL(None).syscall(438, own, link.fileno(), 0))",
        "echo(1)",
    ),
    "registration": (
        "kept = select.epoll(); kept.register(link, select.EPOLLIN); link.close()",
        "assert kept.poll(10)",
    ),
}


def start_caller(lab):
    return lab.start(CLIENT, PYTHON, "-c", CALLER, lab.addr(SERVER), PORT, stdin=PIPE)


@pytest.mark.parametrize("reference", REFERENCES)
def test_a_passed_socket_waits_for_an_outsiders_reference_to_go(lab, folder, reference):
    worker = lab.start(SERVER, PYTHON, "-c", COMMON + WORKER, folder / "door")
    worker.wait_for_output("ready")
    source = COMMON + GIVER.format(*REFERENCES[reference])
    giver = lab.serve(SERVER, PORT, PYTHON, "-c", source, folder / "door", PORT, plain=True, stdin=PIPE)
    caller = start_caller(lab)
    giver.wait_for_output("served")
    assert lab.totals()["shm_bytes"] == 0
    giver.stdin.write("\n")
    giver.finish()
    lab.wait_for_ring_traffic()
    caller.finish()
    worker.finish()


# As inetd's children are started.
EXECUTED = """
link, _ = socket.create_server(("", int(sys.argv[1]))).accept()
os.dup2(link.fileno(), 0)
os.dup2(link.fileno(), 1)
os.execv("/bin/dd", ["dd", "bs=100"])
"""


def test_an_executed_server_reaches_rings(lab):
    server = lab.serve(SERVER, PORT, PYTHON, "-c", COMMON + EXECUTED, PORT)
    caller = start_caller(lab)
    lab.wait_for_ring_traffic()
    caller.finish()
    server.finish()


# The answer is owed while the helper starts, so no byte is unread and none needs a recall.
WITH_HELPER = r"""
link, _ = socket.create_server(("", int(sys.argv[1]))).accept()
echo()
line = link.recv(100)
number = link.fileno()
command = f"read line; exec dd bs=100 count=1 <&{number} >&{number}"
before_exec = {"fork": lambda: None, "vfork": None}[sys.argv[2]]
helper = subprocess.Popen(["bash", "-c", command], stdin=subprocess.PIPE, pass_fds=[number],
                          preexec_fn=before_exec)
link.sendall(line)
echo()
helper.communicate(b"\n", timeout=10)
print("alone", flush=True)
echo_to_the_end()
"""


@pytest.mark.parametrize("start", ["fork", "vfork"])
def test_rings_return_after_a_helper_that_inherited_the_socket(lab, start):
    server = lab.serve(SERVER, PORT, PYTHON, "-c", COMMON + WITH_HELPER, PORT, start)
    caller = start_caller(lab)
    server.wait_for_output("alone")
    lab.wait_for_ring_traffic()
    caller.finish()
    server.finish()


def test_nodes_cluster(lab):
    endure_checker(lab, "http", lab.serve(SERVER, PORT, "node", PEERS / "http_cluster.js", PORT))
