"""Sockets that reach a program in which the guest did not see them made."""

import pytest
from harness import PYTHON

PORT = 7000

# Each holder in turn echoes 500 lines. The keeper would move the socket to rings in its turns if it could.
TURNS = """
import os, socket, sys

def echo():
    for _ in range(500):
        connection.sendall(connection.recv(100))

if sys.argv[1] == "borrower":
    door = socket.create_server(sys.argv[2], family=socket.AF_UNIX)
    print("ready", flush=True)
    partner, _ = door.accept()
    connection = socket.socket(fileno=socket.recv_fds(partner, 1, 1)[1][0])
else:
    connection, _ = socket.create_server(("", int(sys.argv[3]))).accept()
    partner = socket.socket(socket.AF_UNIX)
    partner.connect(sys.argv[2])
    echo()
    socket.send_fds(partner, [b"."], [connection.fileno()])
    partner.send(b".")
connection.settimeout(20)
while partner.recv(1):
    echo()
    partner.send(b".")
"""

CLIENT = """
import socket, sys, time
connection = socket.create_connection((sys.argv[1], int(sys.argv[2])), timeout=20)
for number in range(2500):
    line = b"%d" % number
    connection.sendall(line)
    assert connection.recv(100) == line
    time.sleep(0.001)
"""


@pytest.mark.parametrize("borrowers_vm", ["vm0", "vm2"], ids=["same-vm", "another-vm"])
def test_both_holders_see_every_byte(lab, folder, borrowers_vm):
    door = folder / "door"
    lab.start(borrowers_vm, PYTHON, "-c", TURNS, "borrower", door, plain=True).wait_for_output("ready")
    lab.serve("vm0", PORT, PYTHON, "-c", TURNS, "keeper", door, PORT)
    lab.run("vm1", PYTHON, "-c", CLIENT, lab.addr("vm0"), PORT)
    assert lab.totals()["shm_bytes"] > 0


# Echoes from an epoll loop, and part-way executes itself with the same set.
RELOADING = """
import os, select, socket, sys
if len(sys.argv) == 3:
    connection, _ = socket.create_server(("", int(sys.argv[2]))).accept()
    loop = select.epoll()
    loop.register(connection, select.EPOLLIN)
else:
    connection, loop = socket.socket(fileno=int(sys.argv[3])), select.epoll.fromfd(int(sys.argv[4]))
for _ in range(1250):
    assert loop.poll(20) == [(connection.fileno(), select.EPOLLIN)]
    connection.sendall(connection.recv(100))
if len(sys.argv) == 3:
    kept = [connection.fileno(), loop.fileno()]
    for descriptor in kept:
        os.set_inheritable(descriptor, True)
    os.execv(sys.executable, [sys.executable, "-c", sys.argv[1], *sys.argv[1:], *map(str, kept)])
"""


def test_an_epoll_set_survives_exec(lab):
    server = lab.serve("vm0", PORT, PYTHON, "-c", RELOADING, RELOADING, PORT)
    lab.run("vm1", PYTHON, "-c", CLIENT, lab.addr("vm0"), PORT)
    server.finish()
    assert lab.totals()["shm_bytes"] > 0


# A forked worker's first child ends while its second holds the connection, and has yet to use it.
TWO_CHILDREN = """
import os, select, socket, sys

def echo():
    for _ in range(1250):
        connection.sendall(connection.recv(100))

def start(work):
    gate, opener = os.pipe()
    if (child := os.fork()) == 0:
        os.read(gate, 1)
        work()
        os._exit(0)
    return lambda: os.write(opener, b".") and os.waitpid(child, 0)

def worker():
    global connection
    finish_first = start(lambda: None)
    inherited.close()
    connection, _ = socket.create_server(("", int(sys.argv[1]))).accept()
    finish_second = start(echo)
    finish_first()
    echo()
    select.select([connection], [], [])
    finish_second()

inherited = socket.socket()
start(worker)()
"""


def test_one_childs_end_says_nothing_of_another(lab):
    server = lab.serve("vm0", PORT, PYTHON, "-c", TWO_CHILDREN, PORT)
    lab.run("vm1", PYTHON, "-c", CLIENT, lab.addr("vm0"), PORT)
    server.finish()
