"""Connections take their slots by themselves, from their first request on (journal/birth.md)."""

import json
import os
import signal
import subprocess
import time

import pytest
from harness import PYTHON, wait_until

PORT = 7000

SERVER = """
import select, socket, sys
listener = socket.create_server(("", int(sys.argv[1])), backlog=4096)
epoll, connections = select.epoll(), {}
epoll.register(listener, select.EPOLLIN)
while True:
    for number, _ in epoll.poll():
        if number == listener.fileno():
            connection = listener.accept()[0]
            connections[connection.fileno()] = connection
            epoll.register(connection, select.EPOLLIN)
        elif request := connections[number].recv(100):
            connections[number].send(request)
        else:
            connections.pop(number).close()
"""

# Each line is an order, and is answered with the number of segments of data that TCP carried for it. The
# server takes its events in order, so an answer on `first` shows that it has accepted every earlier dial.
CLIENT = """
import os, select, socket, sys
epoll = select.epoll()
def dial(is_watched=True):
    connection = socket.create_connection(sys.argv[1:3])
    is_watched and epoll.register(connection, select.EPOLLIN)
    return connection
def ask(connection, requests):
    segments = lambda: connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:]
    total = lambda: sum(memoryview(segments()).cast("I"))
    before = total()
    for _ in range(requests):
        connection.send(request := os.urandom(100))
        assert connection.recv(100) == request
    return total() - before
def dial_ahead(count):
    pool = []
    for _ in range(count):
        pool.append(dial())
        ask(first, 3)
    return pool
def use_at_once(requests, is_watched=True):
    with dial(is_watched) as connection:
        return ask(connection, requests)
def is_answered(connection):
    try:
        ask(connection, 1)
    except TimeoutError:
        return 0
    return 1
first = dial()
for line in sys.stdin:
    exec(line)
    print(answer, flush=True)
"""

# Writes and reads without waiting for the other end. With an address it dials.
TICKER = """
import contextlib, socket, sys, time
if sys.argv[2:]:
    connection = socket.create_connection((sys.argv[2], sys.argv[1]))
else:
    connection = socket.create_server(("", int(sys.argv[1]))).accept()[0]
connection.setblocking(False)
while not time.sleep(0.002):
    with contextlib.suppress(BlockingIOError):
        connection.send(b"x")
        connection.recv(4096)
"""


class Client:
    def __init__(self, lab):
        lab.serve("vm0", PORT, PYTHON, "-c", SERVER, PORT)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = lab.start("vm1", PYTHON, "-c", CLIENT, lab.addr("vm0"), PORT, **pipes)
        self.await_rings("first")

    def order(self, line):
        print(line, file=self.process.stdin, flush=True)
        answer = self.process.stdout.readline()
        assert answer, self.process.output()
        return int(answer)

    def await_rings(self, connection):
        wait_until(lambda: self.order(f"answer = ask({connection}, 20)") == 0, "rings")

    def use_new_pool(self, size):
        return self.order(f"pool = dial_ahead({size}); answer = sum(ask(each, 2) for each in pool)")


def status_of(lab):
    return json.loads(lab.cli("status", "--json").stdout)["hosts"][0]


def test_a_connection_that_is_dialled_ahead_sends_nothing_over_tcp(lab):
    client = Client(lab)
    before = lab.totals()["paired_connections"]
    assert client.use_new_pool(100) == 0
    assert lab.totals()["paired_connections"] == before + 100
    assert status_of(lab)["offers"] == 0


@pytest.mark.parametrize("use", ["10", "30, is_watched=False"], ids=["event_loop", "blocking"])
def test_connections_that_are_used_at_once_have_one_exchange_on_tcp(lab, use):
    client = Client(lab)
    assert client.order(f"answer = sum(use_at_once({use}) for _ in range(1000))") <= 3 * 1000
    assert status_of(lab)["channels"] == 1, "slots are used again"


def test_a_full_channel_gets_another(lab):
    client = Client(lab)
    client.use_new_pool(900)
    wait_until(lambda: client.order("answer = sum(ask(each, 2) for each in pool)") == 0, "rings for all")
    status = status_of(lab)
    assert status["channels"] == 3, status


def test_new_connections_need_no_agent(lab):
    client = Client(lab)
    status = status_of(lab)
    agents = status["pid"], status["worker_pid"]
    try:
        for process in agents:
            os.kill(process, signal.SIGSTOP)
        assert client.use_new_pool(20) == 0
    finally:
        for process in reversed(agents):
            os.kill(process, signal.SIGCONT)


def test_a_successor_adopts_the_channel(lab):
    client = Client(lab)
    lab.cli("agent", "reload", "--state-dir", lab.state_folder("host0"))
    assert client.order("answer = ask(first, 20)") == 0
    assert client.use_new_pool(20) == 0
    assert status_of(lab)["channels"] == 1


def test_a_stale_view_gets_no_rings_and_a_reunion_does(lab):
    client = Client(lab)
    client.use_new_pool(20)
    lab.migrate("vm1", "host1")
    assert client.use_new_pool(20) == 20 * 4
    assert client.order("answer = ask(first, 20)") == 40
    lab.verify()
    lab.migrate("vm1", "host0")
    client.await_rings("first")
    client.await_rings("pool[7]")


@pytest.mark.parametrize("use", ["2", "10, is_watched=False"], ids=["event_loop", "blocking"])
def test_connections_that_are_too_short_stop_taking_slots(lab, use):
    client = Client(lab)
    before = lab.totals()["paired_connections"]
    client.order(f"answer = sum(use_at_once({use}) for _ in range(600)); lasting = dial()")
    assert lab.totals()["paired_connections"] - before < 80
    client.await_rings("lasting")
    client.order("kept = []; answer = 0")
    wait_until(lambda: client.order("kept += dial_ahead(1); answer = ask(kept[-1], 2)") == 0, "claims again")


@pytest.mark.parametrize("switch", [["--port", PORT], ["--vm", "vm0"]], ids=["port", "vm"])
def test_the_operators_switch_holds(lab, switch):
    client = Client(lab)
    lab.cli("agent", "tcp", *switch, "--state-dir", lab.state_folder("host0"))
    wait_until(lambda: client.order("answer = ask(first, 20)") == 40, "TCP")
    assert client.order("answer = ask(first, 2000)") == 4000
    assert client.use_new_pool(20) == 20 * 4


def test_a_setting_keeps_each_first_exchange_on_tcp(make_lab):
    client = Client(make_lab(1, 2, up_args=["--set", "tcp.first_exchange=true"]))
    assert client.order("pool = dial_ahead(20); answer = min(ask(each, 1) for each in pool)") == 2
    for index in range(20):
        client.await_rings(f"pool[{index}]")


HELPERS = {
    "nftables": """nft 'table inet helped { ct helper commands { type "ftp" protocol tcp; }
        chain leaving { type filter hook output priority 0; tcp flags syn ct helper set "commands"; }; }'""",
    "iptables": "iptables-nft -t raw -A OUTPUT -p tcp --syn -j CT --helper ftp",
    "legacy": "iptables-legacy -t raw -A OUTPUT -p tcp --syn -j CT --helper ftp",
}


@pytest.mark.parametrize("firewall", HELPERS)
def test_a_helper_on_any_port_gets_all_the_bytes(lab, firewall):
    client = Client(lab)
    lab.run("vm1", "sh", "-c", HELPERS[firewall], plain=True)
    wait_until(lambda: client.use_new_pool(1) == 4, "the agent to find the rule")
    client.await_rings("first")
    assert client.order("answer = ask(dial_ahead(1)[0], 2000)") == 4000


def test_a_dialler_that_joins_after_a_change_obeys_it(make_lab):
    lab = make_lab(1, 2, up_args=["--set", "probe_seconds=0"])
    client = Client(lab)
    port = client.order("late = dial_ahead(1)[0]; late.settimeout(2); answer = late.getsockname()[1]")
    lab.run("vm0", "iptables", "-A", "INPUT", "-p", "tcp", "--sport", port, "-j", "DROP", plain=True)
    time.sleep(1.5)  # the probes that follow a change are over
    wait_until(lambda: client.order("answer = is_answered(late)") == 0, "the rule to hold")
    client.await_rings("first")


def test_a_blocked_connection_uses_no_ring_however_much_both_ends_write(make_lab):
    lab = make_lab(1, 2)
    lab.serve("vm0", PORT, PYTHON, "-c", TICKER, PORT)
    lab.start("vm1", PYTHON, "-c", TICKER, PORT, lab.addr("vm0"))
    wait_until(lambda: lab.totals()["shm_connections"] == 1, "rings")
    lab.run("vm0", "iptables", "-A", "INPUT", "-p", "tcp", "-j", "DROP", plain=True)
    for vm in "vm0", "vm1":
        wait_until(lambda: "backoff:" in lab.run(vm, "ss", "-Htni", plain=True).stdout, "a retransmission")
    before = lab.totals()
    time.sleep(4)
    after = lab.totals()
    assert after["shm_bytes"] == before["shm_bytes"]
    assert after["paired_connections"] <= before["paired_connections"] + 1, "one may have been under way"
    lab.run("vm0", "iptables", "-F", "INPUT", plain=True)
    lab.wait_for_ring_traffic(120)
