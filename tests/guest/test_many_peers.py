"""A process with hundreds of peers, and a quiet connection on a host that has hundreds of channels."""

import subprocess

import pytest
from harness import PYTHON, raise_descriptor_limit, wait_until

PORT = 7000
EAGER = {"NEARWIRE_EAGER": "1"}

SERVER = """
import select, socket, sys
listener = socket.create_server(("", int(sys.argv[1])), backlog=1024)
epoll, connections = select.epoll(), {}
epoll.register(listener, select.EPOLLIN)
while True:
    for number, _ in epoll.poll(None, int(sys.argv[3])):
        if number == listener.fileno():
            connection = listener.accept()[0]
            connection.setblocking(False)
            connections[connection.fileno()] = connection
            epoll.register(connection, select.EPOLLIN | (select.EPOLLET if sys.argv[2] == "edge" else 0))
        elif request := connections[number].recv(4096):
            connections[number].send(request)
        else:
            connections.pop(number).close()
"""

# Each child has one connection. A line of input is "REQUESTS PAUSE HOW": each child makes so many requests,
# with that pause before each, and the children do so one by one or all at once.
CLIENTS = """
import os, socket, sys, time
children = []
for child in range(int(sys.argv[3])):
    ours, theirs = socket.socketpair()
    if os.fork() == 0:
        connection, count = socket.create_connection(sys.argv[1:3]), 0
        while order := theirs.recv(100).split():
            for count in range(count + 1, count + 1 + int(order[0])):
                time.sleep(float(order[1]))
                request = b"%8d%8d" % (child, count) * 20
                connection.send(request)
                assert connection.recv(4096) == request
            theirs.send(b".")
        os._exit(0)
    theirs.close()
    children.append(ours)
for step, order in enumerate(sys.stdin):
    for group in [children] if "together" in order else [[child] for child in children]:
        for child in group:
            child.send(order.encode())
        assert all(child.recv(1) for child in group)
    print("done", step, flush=True)
"""


class Clients:
    def __init__(self, lab, port, count, env=None):
        command = [PYTHON, "-c", CLIENTS, lab.addr("vm0"), port, count]
        self.process = lab.start("vm1", *command, env=env, stdin=subprocess.PIPE)
        self.steps = 0

    def ask(self, requests, pause=0, how="together"):
        print(requests, pause, how, file=self.process.stdin, flush=True)
        self.process.wait_for_output(f"done {self.steps}\n", timeout=120)
        self.steps += 1


def crowd_on_rings(lab, peers, trigger="level", events=64):
    raise_descriptor_limit()
    lab.serve("vm0", PORT, PYTHON, "-c", SERVER, PORT, trigger, events, env=EAGER)
    clients = Clients(lab, PORT, peers, EAGER)
    wait_until(lambda: clients.ask(3) or lab.totals()["shm_connections"] >= peers, "their rings", timeout=120)
    clients.ask(3)
    return clients


@pytest.mark.parametrize("peers, trigger, events", [(20, "level", 1), (20, "edge", 64), (300, "edge", 64)])
def test_every_peer_is_heard_as_the_pace_changes(make_lab, peers, trigger, events):
    lab = make_lab(2, 2)
    clients = crowd_on_rings(lab, peers, trigger, events)
    with lab.on_rings():
        for _ in range(2):
            clients.ask(6000 // peers)
            clients.ask(300 // peers, 0.002, "apart")
    lab.migrate("vm0", "host1")
    clients.ask(2)
