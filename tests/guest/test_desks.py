"""The workers of two services share one channel, and each has a desk in it (journal/desks.md)."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import PYTHON, wait_until

PORT = 7000

# Each line is an expression, and is answered with its value. `ask` counts the segments of data on TCP.
WORKER = """
import ctypes, json, os, select, socket, sys, threading
def serve(port):
    listener = socket.create_server(("", port))
    def loop():
        epoll, connections = select.epoll(), {}
        epoll.register(listener, select.EPOLLIN)
        while True:
            for number, _ in epoll.poll():
                if number == listener.fileno():
                    connection = listener.accept()[0]
                    connections[connection.fileno()] = connection
                    epoll.register(connection, select.EPOLLIN)
                elif (request := connections[number].recv(100)) == b"last":
                    connections[number].send(b"last words")
                    os.kill(os.getpid(), 9)
                elif request:
                    connections[number].send(request)
                else:
                    connections.pop(number).close()
    threading.Thread(target=loop, daemon=True).start()
pool = {}
def ask(address, ports):
    segments = 0
    for port in ports:
        connection = pool[port] = pool.get(port) or socket.create_connection((address, port))
        info = lambda: connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:]
        before = sum(memoryview(info()).cast("I"))
        for _ in range(20):
            connection.send(request := os.urandom(100))
            assert connection.recv(100) == request
        segments += sum(memoryview(info()).cast("I")) - before
    return segments
for line in sys.stdin:
    print(json.dumps([os.getpid(), eval(line)]), flush=True)
"""


class Worker:
    def __init__(self, lab, vm, first_order="0"):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = lab.start(vm, PYTHON, "-c", WORKER, **pipes)
        self.order(first_order)

    def order(self, line):
        print(line, file=self.process.stdin, flush=True)
        answer = self.process.stdout.readline()
        assert answer, self.process.output()
        self.pid, value = json.loads(answer)
        return value

    def desks(self):
        """The inode of a channel for each time that the process has mapped its start."""
        rows = [line.split() for line in Path(f"/proc/{self.pid}/maps").read_text().splitlines()]
        return [row[4] for row in rows if "nearwire-channel" in " ".join(row) and int(row[2], 16) == 0]


class Services:
    def __init__(self, lab, workers=3):
        self.lab = lab
        self.servers = {}
        for _ in range(workers):
            self.add_server()
        self.clients = [Worker(lab, "vm1") for _ in range(workers)]
        self.await_rings()

    def add_server(self, first_order="0"):
        port = max(self.servers, default=PORT) + 1
        self.servers[port] = Worker(self.lab, "vm0", first_order)
        self.servers[port].order(f"serve({port})")
        return self.servers[port]

    def segments(self):
        order = f"ask({self.lab.addr('vm0')!r}, {list(self.servers)})"
        return sum(client.order(order) for client in self.clients)

    def await_rings(self):
        wait_until(lambda: self.segments() == 0, "rings")

    def channels(self):
        return {channel for worker in self.servers.values() for channel in worker.desks()}

    def kill_first_server(self):
        """It answers one client as it dies. On TCP every client then reads an end of file."""
        port = min(self.servers)
        dead = self.servers.pop(port)
        self.clients[0].order(f"pool[{port}].send(b'last')")
        dead.process.wait()
        assert self.clients[0].order(f"pool[{port}].recv(100).decode()") == "last words"
        for client in self.clients:
            assert client.order(f"len(pool.pop({port}).recv(100))") == 0


def reload(lab):
    lab.cli("agent", "reload", "--state-dir", lab.state_folder("host0"))


def test_the_workers_of_two_services_share_a_channel(lab):
    services = Services(lab)
    assert len(services.channels()) == 1
    assert all(len(worker.desks()) == 1 for worker in [*services.clients, *services.servers.values()])


@pytest.mark.parametrize("is_reloaded", [False, True], ids=["founder", "successor"])
def test_a_killed_worker_takes_no_sibling_off_its_rings(lab, is_reloaded):
    services = Services(lab)
    channels = services.channels()
    if is_reloaded:
        reload(lab)
    for _ in range(2):
        services.kill_first_server()
        assert services.segments() == 0
    assert services.channels() == channels


def test_a_dead_workers_replacement_joins_the_channel(lab):
    services = Services(lab)
    channels = services.channels()
    services.kill_first_server()
    services.add_server()
    services.await_rings()
    assert services.channels() == channels


def test_a_worker_that_comes_after_a_reload_gets_rings(lab):
    services = Services(lab)
    reload(lab)
    services.add_server()
    services.await_rings()


def test_a_paused_worker_holds_up_no_sibling(lab):
    services = Services(lab)
    paused = services.servers.pop(min(services.servers))
    os.kill(paused.pid, signal.SIGSTOP)
    try:
        assert services.segments() == 0
    finally:
        os.kill(paused.pid, signal.SIGCONT)


def test_a_migration_recalls_every_workers_bytes(lab):
    services = Services(lab)
    services.kill_first_server()
    for client in services.clients:
        client.order("[each.send(b'unread') for each in pool.values()]")
    lab.migrate("vm0", "host1")
    for client in services.clients:
        assert client.order("[each.recv(100).decode() for each in pool.values()]") == ["unread"] * 2
    assert services.segments() == 3 * 2 * 40
    lab.verify()
    lab.migrate("vm0", "host0")
    services.await_rings()


CHANGES = {
    "user": "os.setuid(65534)",
    "group": "os.setgid(65534)",
    "not_dumpable": "ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)",
    "no_new_privileges": "ctypes.CDLL(None).prctl(38, 1, 0, 0, 0)",
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_worker_with_other_rights_has_channels_apart(lab, change):
    services = Services(lab, workers=2)
    channels = services.channels()
    stranger = services.add_server(CHANGES[change])
    services.await_rings()
    assert stranger.desks() and not channels & set(stranger.desks())


@pytest.mark.parametrize("change", CHANGES)
def test_a_worker_that_changes_its_rights_leaves_its_siblings(lab, change):
    services = Services(lab, workers=2)
    leaver, sibling = services.servers.values()
    leaver.order(CHANGES[change])
    wait_until(lambda: services.segments() == 0 and not set(leaver.desks()) & set(sibling.desks()), "parting")


@pytest.mark.parametrize("change", CHANGES)
def test_wide_families_admit_all_but_another_user_or_group(make_lab, change):
    lab = make_lab(1, 2, up_args=["--set", "wide_families=true"])
    services = Services(lab, workers=1)
    one, other = (services.add_server(CHANGES[change]) for _ in range(2))
    services.await_rings()
    assert one.desks() and set(one.desks()) == set(other.desks())
    if change in ("user", "group"):
        assert not set(one.desks()) & set(services.servers[PORT + 1].desks())


def test_mlockall_gives_no_pages_to_a_shared_pool(lab):
    services = Services(lab)
    *_, last = services.servers.values()
    assert last.order("ctypes.CDLL(None).mlockall(1)") == 0
    assert last.order("int(open('/proc/self/status').read().split('RssShmem:')[1].split()[0])") < 2048
    services.await_rings()


def test_each_epoll_thread_has_a_desk(lab):
    services = Services(lab, workers=1)
    (server,) = services.servers.values()
    server.order(f"serve({PORT + 2})")
    services.servers[PORT + 2] = server
    # A connection that has waited in vain for its thread's desk uses the first one.
    wait_until(lambda: services.segments() == 0 and len(server.desks()) > 1, "rings, and the desk")
    assert len(server.desks()) == 2 and len(services.channels()) == 1


# Each process writes once, which begins its session.
CROWD = """
import os, signal, socket
listener = socket.create_server(("127.0.0.1", 0), backlog=64)
address = listener.getsockname()
for _ in range(63):
    if os.fork() == 0:
        break
connection = socket.create_connection(address)
connection.send(b"x")
signal.pause()
"""


def test_in_a_crowd_only_busy_processes_get_rings(make_lab):
    lab = make_lab(1, 18)
    log = lab.state_folder("host0").parents[1] / "logs" / "host0.log"
    crowd = [lab.start(f"vm{index}", PYTHON, "-c", CROWD) for index in range(2, 18)]
    wait_until(lambda: "crowd_began" in log.read_text(), "the crowd", timeout=120)

    def new_pair(port):
        return Worker(lab, "vm0", f"serve({port})"), Worker(lab, "vm1")

    def ask(client, port):
        return client.order(f"ask({lab.addr('vm0')!r}, [{port}])")

    def keep_busy(client):
        """No call waits for an answer, so even a slow machine makes them fast enough."""
        client.order(f"sum(pool[{PORT}].send(bytes(100)) for _ in range(5000))")
        assert client.order(f"len(pool[{PORT}].recv(500_000, socket.MSG_WAITALL))") == 500_000

    # Their 400 calls are too few, however soon they are made.
    server, client = new_pair(PORT)
    assert [ask(client, PORT) for _ in range(10)] == [40] * 10
    assert not server.desks() and not client.desks()
    wait_until(lambda: keep_busy(client) or ask(client, PORT) == 0, "rings for busy processes")

    for each in crowd:
        each.kill_group()
    wait_until(lambda: "crowd_ended" in log.read_text(), "the end of the crowd")
    server, client = new_pair(PORT + 1)
    ask(client, PORT + 1)
    wait_until(lambda: time.sleep(0.2) or ask(client, PORT + 1) == 0, "rings for quiet processes")
