"""A socket whose bytes another party adds, drops or reroutes stays on TCP, whenever that party comes."""

import ast
import json
import select
import subprocess
import time

import pytest
from agent_helpers import connections
from foreign_map import ForeignMap
from harness import PYTHON, Lab, wait_until

OBEY = """
import os, select, socket, subprocess, sys
def read(size):
    return c.recv(size, socket.MSG_WAITALL)
def data_segments():
    return c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[156:]
def spill():
    before, sent = data_segments(), 0
    while data_segments() == before:
        sent += c.send(bytes(4096))
    return sent
def send_unless_reset(data):
    try:
        c.send(data)
    except ConnectionError:
        pass
def unless_reset(call):
    try:
        call()
    except OSError:
        pass
def read_to_end():
    came = b""
    try:
        while more := c.recv(100):
            came += more
    except ConnectionResetError:
        return came, "reset"
    return came, "end"
def through(command, **options):
    done = subprocess.run(command, stdin=c, capture_output=True, **options)
    return done.stdout if done.returncode == 0 else "failed"
for line in sys.stdin:
    *steps, last = line.split("; ")
    exec("\\n".join(steps))
    print(repr(eval(last)), flush=True)
"""
MORE_THAN_A_RING = 1_100_000
WITHOUT_NEARWIRE = "env={}"


class End:
    """A program in a VM. It runs each line that it is given, and answers with the value of the last step."""

    def __init__(self, lab, vm):
        self.vm = vm
        self.process = lab.start(vm, PYTHON, "-Sc", OBEY, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.pid = self("os.getpid()")

    def tell(self, line):
        print(line, file=self.process.stdin, flush=True)

    def hear(self):
        assert select.select([self.process.stdout], [], [], 60)[0], f"{self.vm} is stuck"
        return ast.literal_eval(self.process.stdout.readline())

    def __call__(self, line):
        self.tell(line)
        return self.hear()


class Pair:
    def __init__(self, lab):
        self.lab, self.client, self.server = lab, End(lab, "vm0"), End(lab, "vm1")
        self.address = lab.addr("vm1")

    def connect(self):
        self.port = self.server("l = socket.create_server(('', 0)); l.getsockname()[1]")
        self.client(f"c = socket.create_connection(('{self.address}', {self.port})); 0")
        self.server("c = l.accept()[0]; 0")
        for end in self.client, self.server:
            end("c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)")

    def exchange(self, rounds=100):
        """Returns whether the client's kernel sent none of it."""
        before = self.client("data_segments()")
        self.server.tell(f"all(c.send(read(4)) for _ in range({rounds}))")
        assert self.client(f"all(c.send(b'%4d' % n) and int(read(4)) == n for n in range({rounds}))")
        assert self.server.hear()
        return self.client("data_segments()") == before

    def connect_on_rings(self):
        self.connect()
        wait_until(self.exchange, "rings", 60)

    def rows(self):
        rows = connections(self.lab)
        return [row for row in rows if f"{self.address}:{self.port}" in (row["local"], row["remote"])]

    def wait_for_reason(self):
        def both_ends_say_so():
            self.exchange()
            return [(row["path"], row["reason_code"]) for row in self.rows()] == [("tcp", "rerouted")] * 2

        wait_until(both_ends_say_so, "ss to give the reason", 60)

    def finding(self):
        checks = json.loads(self.lab.cli("doctor", "--json", check=False).stdout)["checks"]
        return next(each for each in checks if each["check"] == "socket-maps")

    def end(self):
        for end in self.client, self.server:
            end.process.kill_group()


@pytest.fixture(scope="module")
def one_host():
    with Lab(1, 2) as made:
        yield made


@pytest.fixture
def pair(one_host):
    made = Pair(one_host)
    yield made
    made.end()


@pytest.fixture
def make_map():
    maps = []
    yield lambda program=None: maps.append(ForeignMap(program)) or maps[-1]
    for each in maps:
        each.close()


@pytest.mark.parametrize(
    "program, ends, arrives",
    [
        ("redirect", ["client", "server"], b"POST /a"),
        ("push", ["client"], b"traced: POST /a"),
        ("pop", ["client"], b"POST/a"),
        ("cork", ["client"], b"POST /a"),
        ("drop_on_arrival", ["server"], b""),
        (None, ["server"], b"POST /a"),
    ],
)
def test_a_map_that_has_a_socket_from_its_first_byte_gets_them_all(pair, make_map, program, ends, arrives):
    foreign = make_map(program)
    for end in ends:
        foreign.hook(getattr(pair, end))
    pair.connect()
    pair.wait_for_reason()
    pair.client("c.send(b'POST /a'); c.send(b'body')")
    assert pair.server(f"read({len(arrives) + 4})") == arrives + b"body"
    assert [row["shm_sent"] for row in pair.rows()] == [0, 0]


def test_no_body_overtakes_its_header_when_a_tracer_comes_after_pairing(pair, make_map):
    """The header is as long as what the tracer has added, so the two ends' counts are equal behind it."""
    pair.connect_on_rings()
    filling = pair.client("spill()")
    make_map("push").add(pair.client)
    pair.client("c.send(b'POST /a')")
    assert pair.server(f"read({filling}).strip(bytes(1)) + read(15)") == b"traced: POST /a"
    pair.client("c.send(b'a header'); c.send(b'the body')")
    assert pair.server("c.recv(8) + c.recv(8)") == b"a headerthe body"


@pytest.mark.parametrize("reader_is_prompt", [True, False])
def test_nothing_overtakes_what_a_map_added_before_it_went(pair, one_host, make_map, reader_is_prompt):
    """Neither end makes a call while the map has the socket."""
    others, foreign, outlet = Pair(one_host), make_map("forward"), bytes(8)
    others.connect()
    pair.connect_on_rings()
    filling = pair.client("spill()")
    foreign.add(others.client), foreign.add(pair.client, outlet)
    others.client("c.send(b'injected')")
    foreign.remove(pair.client, outlet)
    others.end()
    if reader_is_prompt:
        assert pair.server(f"read({filling + 8})[-8:]") == b"injected"
    pair.client("c.send(b'a header')")
    if not reader_is_prompt:
        assert pair.server(f"read({filling + 8})[-8:]") == b"injected"
    pair.client("c.send(b'the body')")
    assert pair.server("c.recv(8) + c.recv(8)") == b"a headerthe body"


def send_by_way_of_client(pair, foreign, data):
    """A third socket's bytes leave by the client's, whose program makes no call."""
    others = Pair(pair.lab)
    others.connect()
    foreign.add(others.client), foreign.add(pair.client, bytes(8))
    others.client(f"c.send({data})")
    others.end()


@pytest.mark.parametrize(
    "wait", ["0", "select.select([c], [], [])", "e = select.epoll(); e.register(c, 1); e.poll()"]
)
def test_a_reader_that_waits_on_its_ring_hears_of_a_third_sockets_bytes(pair, make_map, wait):
    """It cannot know whether the ring has overtaken them, so the connection fails."""
    pair.connect_on_rings()
    pair.server.tell(f"{wait}; read_to_end()")
    send_by_way_of_client(pair, make_map("forward"), b"injected")
    assert pair.server.hear() == (b"", "reset")


def test_a_quiet_writer_looks_for_a_map_before_it_writes(pair, make_map):
    pair.connect_on_rings()
    send_by_way_of_client(pair, make_map("forward"), b"first, ")
    time.sleep(1.1)
    pair.client("send_unless_reset(b'second')")
    assert pair.server("read_to_end()") == (b"first, ", "reset")


@pytest.mark.parametrize("ending", ["c.close()", "c.shutdown(socket.SHUT_WR)"])
def test_a_run_that_may_have_overtaken_a_maps_bytes_has_no_clean_end(pair, make_map, ending):
    """The reader makes no call until the rings are sealed."""
    pair.connect_on_rings()
    send_by_way_of_client(pair, make_map("forward"), b"first, ")
    pair.client(f"send_unless_reset(b'second'); unless_reset(lambda: {ending})")
    assert pair.server("read_to_end()")[1] == "reset"


def test_a_long_read_goes_on_from_the_ring_into_a_maps_queue(pair, make_map):
    """The writer cannot recall its ring through the map, so it waits for the reader to empty it."""
    pair.connect_on_rings()
    foreign = make_map("redirect")
    pair.client("c.send(b'by ring, ')")
    foreign.add(pair.server)
    foreign.add(pair.client)
    pair.server.tell(f"read({MORE_THAN_A_RING + 15}).replace(bytes(1), b'')")
    pair.client(f"c.sendall(bytes({MORE_THAN_A_RING}) + b'by map')")
    assert pair.server.hear() == b"by ring, by map"


@pytest.mark.parametrize("end", ["client", "server"])
def test_rings_that_never_close_end_for_a_later_map_and_the_operator_is_told(pair, make_map, end):
    pair.connect_on_rings()
    make_map().add(getattr(pair, end))
    pair.wait_for_reason()
    finding = pair.finding()
    assert finding["outcome"] == "warning" and "foreign_map" in finding["detail"]


def head(size, reader):
    return f"through(['/usr/bin/head', '-c{size}'], {WITHOUT_NEARWIRE * (reader == 'outside')})"


@pytest.mark.parametrize("reader", ["under_nearwire", "outside"])
def test_a_recall_is_not_taken_for_a_new_connection(pair, make_map, reader):
    """The hook comes after the connection, and a recall shows it nothing."""
    pair.connect_on_rings()
    foreign = make_map("push")
    foreign.hook(pair.server)
    pair.client("c.send(b'POST /a')")
    assert pair.server(head(7, reader)) == b"POST /a"
    pair.server("c.send(b'POST /b')")
    assert pair.client("c.recv(100)") == b"POST /b"
    assert foreign.is_empty()


@pytest.mark.parametrize("program", ["redirect", "push", "pop"])
@pytest.mark.parametrize("reader", ["under_nearwire", "outside"])
def test_no_map_acts_on_bytes_that_were_written_before_it_came(pair, make_map, program, reader):
    """The reset is the open bug late_map_resets_unread_ring."""
    pair.connect_on_rings()
    pair.client("c.send(b'POST /a')")
    make_map(program).add(pair.client)
    assert pair.server(head(7, reader)) in (b"POST /a", "failed")


@pytest.mark.parametrize("when", ["from_the_start", "after_pairing"])
def test_no_recall_in_a_map_misdirects_a_request(pair, make_map, when):
    foreign = make_map("redirect")
    if when == "from_the_start":
        foreign.hook(pair.client), foreign.hook(pair.server)
        pair.connect()
        for _ in range(5):
            pair.exchange()
    else:
        pair.connect_on_rings()
    pair.client("c.send(b'a request\\n')")
    if when == "after_pairing":
        foreign.add(pair.server)
    pair.server.tell("os.dup2(c.fileno(), 0); os.dup2(0, 1); os.execvp('sed', ['sed', 's/request/reply/;q'])")
    assert pair.client("c.recv(100)") == b"a reply\n"


@pytest.mark.parametrize("program", [None, "drop_on_arrival"])
@pytest.mark.parametrize("way_in", ["added", "added_and_sent_to", "hooked_for_good"])
def test_a_map_with_no_program_for_sends_lets_a_recall_through(pair, make_map, way_in, program):
    pair.connect_on_rings()
    foreign = make_map(program)
    pair.client("c.send(b'first')")
    foreign.add(pair.client)
    if way_in == "hooked_for_good":
        foreign.hook(pair.server), foreign.freeze()
    else:
        foreign.add(pair.server)
    if way_in == "added_and_sent_to":
        pair.client.tell(f"c.sendall(bytes({MORE_THAN_A_RING}))")
    assert pair.server(head(5, "outside")) == b"first"


def test_a_sockops_program_and_an_unrelated_map_leave_rings_alone(pair, one_host, make_map):
    others, foreign = Pair(one_host), make_map("redirect")
    foreign.hook(pair.client, "watch"), foreign.hook(pair.server, "watch")
    others.connect()
    foreign.add(others.client), foreign.add(others.server)
    pair.connect_on_rings()
    filling = pair.client("spill()")
    assert pair.server(f"len(read({filling}))") == filling
    wait_until(pair.exchange, "the ring to open again")
    assert [row["path"] for row in pair.rows()] == ["shm", "shm"]
    finding = pair.finding()
    assert finding["outcome"] == "ok" and "foreign_map" in finding["detail"]
    pair.client("c.send(b'unread')")
    assert pair.server(f"through(['/usr/bin/head', '-c6'], {WITHOUT_NEARWIRE})") == b"unread"
    others.end()


@pytest.mark.parametrize(
    "reading",
    [
        f"through(['/usr/bin/head', '-c6'], {WITHOUT_NEARWIRE})",
        "through(['/usr/bin/head', '-c6'])",
        "c.setsockopt(socket.SOL_SOCKET, 42, 0); read(6)",  # SO_PEEK_OFF needs a recall
    ],
)
def test_a_hook_that_wants_other_sockets_for_its_map_costs_no_recall(pair, make_map, reading):
    make_map("redirect").hook(pair.server, "enrol_one_service")
    pair.connect_on_rings()
    pair.client("c.send(b'unread')")
    assert pair.server(reading) == b"unread"


def test_a_firewalls_helper_gets_all_the_bytes(pair):
    """With address translation, FTP's helper changes the lengths of the commands that it reads."""
    rules = """table inet helped {
        ct helper commands { type "ftp" protocol tcp; }
        chain arriving { type filter hook prerouting priority 0; ct state new ct helper set "commands"; }
    }"""
    pair.lab.run("vm1", "nft", "-f-", input=rules, plain=True)
    pair.connect()
    pair.wait_for_reason()
    pair.lab.run("vm1", "nft", "delete table inet helped", plain=True)
    assert [row["shm_sent"] for row in pair.rows()] == [0, 0]
