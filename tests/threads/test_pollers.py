"""Servers with more threads in `poll` than a process has sets of bells."""

import subprocess

from agent_helpers import connections
from harness import PYTHON, wait_until

PORT = 7000
THREADS = 400

# Each thread polls its connection, and its own pipe if there is an argument. It reads just what has come.
SERVER = f"""
import os, select, socket, sys, threading
def serve(connection):
    waiting = select.poll()
    for each in [connection, *os.pipe()[:1]] if sys.argv[1:] else [connection]:
        waiting.register(each, select.POLLIN)
    while waiting.poll() and (request := connection.recv(8)):
        connection.send(request)
listener = socket.create_server(("", {PORT}))
while True:
    threading.Thread(target=serve, args=[listener.accept()[0]]).start()
"""

# Asks on each connection in turn, until its input ends.
CLIENT = f"""
import os, select, socket, sys
connections = [socket.create_connection((sys.argv[1], {PORT})) for _ in range({THREADS})]
while not select.select([0], [], [], 0)[0]:
    for connection in connections:
        connection.send(request := os.urandom(8))
        assert connection.recv(8) == request
"""


def start(lab, *arguments):
    server = lab.serve("vm0", PORT, PYTHON, "-c", SERVER, *arguments)
    client = lab.start("vm1", PYTHON, "-c", CLIENT, lab.addr("vm0"), stdin=subprocess.PIPE)
    wait_until(lambda: lab.totals()["paired_connections"] >= THREADS, "every connection to be paired")
    return server, client


def await_rounds(lab, rounds):
    def written():
        totals = lab.totals()
        return totals["shm_bytes"] + totals["tcp_bytes"]

    goal = written() + rounds * THREADS * 16
    wait_until(lambda: written() > goal, f"{rounds} rounds", timeout=120)


def test_threads_that_each_poll_one_socket_all_use_their_rings(lab):
    _, client = start(lab)
    await_rounds(lab, 10)
    with lab.on_rings():
        await_rounds(lab, 50)
    client.finish()


def test_threads_that_find_no_bells_leave_their_rings_to_the_others(lab):
    _, client = start(lab, "pipe")
    wait_until(lambda: 0 < lab.totals()["shm_connections"] < THREADS * 2 // 3, "some to leave", timeout=120)
    await_rounds(lab, 10)
    lab.wait_for_ring_traffic()
    client.finish()


def test_ss_says_why_they_have_left(lab):
    _, client = start(lab, "pipe")

    def most_ends_have_the_reason():
        reasons = [row["reason_code"] for row in connections(lab)]
        return reasons.count("many_pollers") > THREADS and "little_traffic" not in reasons

    wait_until(most_ends_have_the_reason, "the reason", timeout=120)
    client.finish()


def test_a_socket_that_has_left_its_rings_wakes_no_other_thread(lab):
    """Any registration in an epoll set is stirred by each segment, and the program itself has made none."""
    server, client = start(lab)

    def registered_sockets():
        listing = subprocess.run(["grep", "-rs", "^tfd:", f"/proc/{server.pid}/fdinfo"], capture_output=True)
        return len(listing.stdout.splitlines())

    wait_until(lambda: registered_sockets() >= THREADS, "the guest to listen to every socket")
    lab.cli("agent", "drain")
    wait_until(lambda: registered_sockets() < THREADS // 4, "it to stop")
    client.finish()
