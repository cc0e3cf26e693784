"""A socket that a server passes to an unrelated process, and keeps open itself."""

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
