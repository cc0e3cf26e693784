"""A socket with unread ring bytes reaches another program while its host's agent is away."""

import json
import os
import signal
import time
from subprocess import PIPE

import pytest
from harness import PYTHON

PORT = 7000

# Echoes until it sees a dot. Then, when told to, leaves what came after it to `head`.
SERVER = """
import os, socket, sys
connection, _ = socket.create_server(("", int(sys.argv[1]))).accept()
while (byte := connection.recv(1)) != b".":
    connection.send(byte)
print("holding", flush=True)
input()
os.dup2(connection.fileno(), 0)
os.execvp("head", ["head", "-c", "6"])
"""

CLIENT = """
import select, socket, sys
connection = socket.create_connection(sys.argv[1:])
while not select.select([sys.stdin], [], [], 0.001)[0]:
    connection.send(b"x")
    connection.recv(1)
connection.send(b".unread")
assert connection.recv(1) == b""
"""


def kernel_queue(lab):
    listing = lab.run("vm0", "ss", "-Htn", "state", "established", plain=True).stdout
    return int(listing.split()[0])


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP], ids=["dead", "paused-then-killed"])
def test_a_hand_back_outlasts_the_agents_absence(make_lab, fate):
    lab = make_lab(1, 2)
    server = lab.serve("vm0", PORT, PYTHON, "-c", SERVER, PORT, stdin=PIPE)
    client = lab.start("vm1", PYTHON, "-c", CLIENT, lab.addr("vm0"), PORT, stdin=PIPE)
    lab.wait_for_ring_traffic()
    print(file=client.stdin, flush=True)
    server.wait_for_output("holding")
    assert kernel_queue(lab) == 0, "the unread bytes are not in a ring"
    agent = json.loads(lab.cli("status", "--json").stdout)["hosts"][0]
    os.kill(agent["pid"], signal.SIGSTOP)
    try:
        os.kill(agent["worker_pid"], fate)
        print(file=server.stdin, flush=True)
        time.sleep(7)
        server.assert_running()
        if fate == signal.SIGSTOP:
            os.kill(agent["worker_pid"], signal.SIGKILL)
    finally:
        os.kill(agent["pid"], signal.SIGCONT)
    assert server.finish().endswith("unread")
    client.finish()
