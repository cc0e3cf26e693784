"""Which connections move to rings under the default settings."""

import pytest
from harness import PYTHON

PORT = 7000

# After each answer it finds its socket empty so many times, as an event loop does.
SERVER = """
import contextlib, select, socket, sys
listener = socket.create_server(("", int(sys.argv[1])))
while True:
    with listener.accept()[0] as connection:
        connection.setblocking(False)
        while select.select([connection], [], []) and (request := connection.recv(100)):
            connection.send(request)
            for _ in range(int(sys.argv[2])):
                with contextlib.suppress(BlockingIOError):
                    connection.recv(100, socket.MSG_PEEK)
"""

# Rings must come within so many requests, of one connection or of all, however long a busy machine holds the
# agent up.
CLIENT = """
import socket, sys, time
def data_segments():
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:]
due, done = range(int(sys.argv[3]), int(sys.argv[3]) + 30), 0
for requests in map(int, sys.argv[4:]):
    with socket.create_connection(sys.argv[1:3]) as connection:
        for request in range(requests):
            before = (request in due or done in due) and data_segments()
            done += 1
            connection.send(b"x" * 100)
            assert connection.recv(100) == b"x" * 100
            time.sleep(0.2 if before and data_segments() != before else 0.0002)
"""


def ask(lab, lengths, due=110):
    lab.run("vm1", PYTHON, "-c", CLIENT, lab.addr("vm0"), PORT, due, *lengths)


def test_connections_of_thirty_requests_use_rings_and_so_does_a_long_one(make_lab):
    lab = make_lab(1, 2)
    lab.serve("vm0", PORT, PYTHON, "-c", SERVER, PORT, 0)
    with lab.on_rings(share=0.6):
        ask(lab, [30] * 100)
    with lab.on_rings():
        ask(lab, [3000])


# Before each child it starts enough others to be well above 50 a second.
FORKING_SERVER = """
import os, signal, socket, sys, time
busy_until = 0
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
listener = socket.create_server(("", int(sys.argv[1])))
while True:
    with listener.accept()[0] as connection:
        while busy_until < time.monotonic() + 8:
            busy_until = max(busy_until, time.monotonic()) + 0.02
            os.fork() or os._exit(0)
        if os.fork() == 0:
            while request := connection.recv(100):
                connection.send(request)
            os._exit(0)
"""


def test_a_busy_servers_children_take_rings_only_for_long_connections(make_lab):
    lab = make_lab(1, 2)
    lab.serve("vm0", PORT, PYTHON, "-c", FORKING_SERVER, PORT)
    ask(lab, [100] * 5, due=600)
    assert lab.totals()["paired_connections"] == 0
    with lab.on_rings(share=0.5):
        ask(lab, [8000], due=600)


@pytest.mark.parametrize("empty_reads", [0, 1, 2, 6])
def test_no_rhythm_of_calls_hides_a_connection(make_lab, empty_reads):
    lab = make_lab(1, 2)
    lab.serve("vm0", PORT, PYTHON, "-c", SERVER, PORT, empty_reads)
    with lab.on_rings():
        ask(lab, [1500, 1500])


# Serves two connections, and after each waits often with none. It prints whether its set had bells in it.
EPOLL_SERVER = """
import select, socket, sys
listener = socket.create_server(("", int(sys.argv[1])))
epoll = select.epoll()
def registrations():
    return open(f"/proc/self/fdinfo/{epoll.fileno()}").read().count("tfd:")
for _ in range(2):
    most = 0
    with listener.accept()[0] as connection:
        epoll.register(connection, select.EPOLLIN)
        while epoll.poll() and (request := connection.recv(100)):
            connection.send(request)
            most = max(most, registrations())
    for _ in range(150):
        epoll.poll(0.001)
    print("bells" if most > 1 else "no bells", flush=True)
"""


def test_a_set_without_ring_sockets_serves_the_next_one_on_rings(make_lab):
    lab = make_lab(1, 2)
    server = lab.serve("vm0", PORT, PYTHON, "-c", EPOLL_SERVER, PORT)
    # One client makes both connections, so their channel outlives the server's waits between them.
    ask(lab, [1500, 1500])
    assert server.finish() == "bells\nbells\n"
    assert lab.totals()["shm_bytes"] > 300_000, "more than one connection carries"
