"""Channels take the memory and address space that they use, and stay within a program's limits."""

import resource
import signal
import subprocess
from pathlib import Path

import pytest
from agent_helpers import ECHO_PEER, PORT, channels_of, host0
from cgroups import memory_cgroup
from harness import PYTHON, TEST_BIN, wait_until

MIB = 1 << 20

# Answers an x with itself, and a question mark with 1 MiB in small writes.
BURSTS = f"""
import socket
listener = socket.create_server(("", {PORT}))
print("listening", flush=True)
peer = listener.accept()[0]
while request := peer.recv(1):
    for piece in [bytes(16384)] * 64 if request == b"?" else [request]:
        peer.sendall(piece)
"""

# Takes an address. Once it is on a ring it asks for three bursts, and reads each late.
LATE_READER = f"""
import socket, sys, time
connection = socket.create_connection((sys.argv[1], {PORT}))
while "nearwire-channel" not in open("/proc/self/maps").read():
    connection.send(b"x"), connection.recv(1)
for _ in range(100):
    connection.send(b"x"), connection.recv(1), time.sleep(0.001)
for _ in range(3):
    connection.send(b"?"), time.sleep(0.2)
    connection.recv(1 << 20, socket.MSG_WAITALL), time.sleep(0.1)
print("read", flush=True)
input()
"""

# Takes an address and its cgroup's memory.stat. It asks for bursts until one lies wholly in its ring, and
# prints the shared memory that it is charged for then, and once it has read that.
CHARGED_READER = f"""
import fcntl, socket, struct, sys, termios, time
def charge():
    return next(row[1] for row in map(str.split, open(sys.argv[2])) if row[0] == "shmem")
def kernels_count():
    return connection.getsockopt(socket.IPPROTO_TCP, 0x4E57, 136)[128:]  # see wire/own_options.hpp
print("ready", flush=True)
input()
connection = socket.create_connection((sys.argv[1], {PORT}))
while True:
    for _ in range(100):
        connection.send(b"x"), connection.recv(1)
    before = kernels_count()
    connection.send(b"?"), time.sleep(0.2)
    is_whole = struct.unpack("i", fcntl.ioctl(connection, termios.FIONREAD, bytes(4)))[0] == 1 << 20
    unread = charge()
    connection.recv(1 << 20, socket.MSG_WAITALL)
    if is_whole and kernels_count() == before:
        sys.exit(print("charged", unread, charge()))
"""

# Takes an address and a system call. Once it has a channel, it sets its limit to its present size. Then it
# asks for less than the channel's pool takes, which on TCP it would have had to spare.
AT_ITS_LIMIT = f"""
import ctypes, mmap, resource, socket, sys
page, wanted, sbrk = mmap.mmap(-1, 4096), 128 << 10, ctypes.CDLL(None).sbrk
sbrk.restype = ctypes.c_long
connection = socket.create_connection((sys.argv[1], {PORT}))
def exchange():
    connection.send(b"x")
    assert connection.recv(1) == b"x"
while "nearwire-channel" not in open("/proc/self/maps").read():
    exchange()
with open("/proc/self/statm", "rb", buffering=0) as sizes:
    resource.setrlimit(resource.RLIMIT_AS, (int(sizes.read(100).split()[0]) * 4096, -1))
if sys.argv[2] == "mmap": kept = mmap.mmap(-1, wanted)
if sys.argv[2] == "mremap": page.resize(wanted)
if sys.argv[2] == "brk": assert sbrk(wanted) != -1
resource.setrlimit(resource.RLIMIT_AS, (-1, -1))
while "nearwire-channel" not in open("/proc/self/maps").read():
    exchange()
print("allocated")
"""

# With an address it sends, and without one it receives. It makes 300 calls for each line of its input.
ON_CUE = f"""
import socket, sys, time
if sys.argv[1:]:
    connection = socket.create_connection((sys.argv[1], {PORT}))
else:
    listener = socket.create_server(("", {PORT}))
    print("listening", flush=True)
    connection = listener.accept()[0]
for line in sys.stdin:
    for _ in range(300):
        connection.send(b"x") if sys.argv[1:] else connection.recv(1)
        time.sleep(0.001)
    print(line, flush=True)
"""

# Takes a number of peers, and echoes for each until a dot. Then waits for a line, and counts the rest.
READER = f"""
import socket, sys
listener = socket.create_server(("", {PORT}))
print("listening", flush=True)
peers = []
for _ in range(int(sys.argv[1])):
    peers.append(listener.accept()[0])
    while (byte := peers[-1].recv(1)) != b".":
        peers[-1].send(byte)
print("warm", flush=True)
input()
print("read", sum(len(data) for peer in peers for data in iter(lambda: peer.recv(65536), b"")))
"""

# Takes an address, a number of processes and of writes. They are not dumpable, so each has a channel of its
# own. It writes as much of that as it can without blocking, slowly enough for its pool to grow.
WRITERS = f"""
import contextlib, ctypes, os, socket, sys, time
ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)
address, processes, writes = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
for _ in range(processes):
    done, tell = os.pipe()
    if os.fork() == 0:
        connection = socket.create_connection((address, {PORT}))
        patience = time.monotonic() + 10
        while "nearwire-channel" not in open("/proc/self/maps").read() and time.monotonic() < patience:
            for _ in range(20):
                connection.send(b"x"), connection.recv(1)
        for _ in range(20):
            connection.send(b"x"), connection.recv(1), time.sleep(0.001)
        connection.send(b".")
        sent = 0
        for _ in range(writes):
            with contextlib.suppress(BlockingIOError):
                sent += connection.send(bytes(8192), socket.MSG_DONTWAIT)
            time.sleep(0.0002)
        connection.shutdown(socket.SHUT_WR)
        os.write(tell, b"%d" % sent)
        sys.stdin.read()
        os._exit(0)
    print(int(os.read(done, 100)))
print("written", flush=True)
sys.stdin.read()
"""


def channel_mappings(pid):
    """The figures of each in /proc/PID/smaps, in bytes."""
    found, is_channel = [], False
    for line in Path(f"/proc/{pid}/smaps").read_text().splitlines():
        name, *values = line.split()
        if not name.endswith(":"):
            if is_channel := "nearwire-channel" in line:
                found.append({"name": line.split("channel:")[1].split(":")})
        elif is_channel:
            found[-1][name[:-1]] = int(values[0]) << 10 if values[-1] == "kB" else values
    return found


def count_peers(lab, mappings):
    """A pair whose meeting was declined at first has a channel for its offer, and may get one for claims."""
    kinds = [(frozenset(each["name"][2:4]), each["name"][4]) for each in mappings]
    assert len(set(kinds)) == len(mappings) == host0(lab)["channels"], kinds
    return len({pair for pair, _ in kinds})


def fill(lab, reader, peers, writes):
    """Returns the bytes that the reader has yet to read."""
    reader.wait_for_output("listening")
    writers = lab.start("vm1", PYTHON, "-c", WRITERS, lab.addr("vm0"), peers, writes, stdin=subprocess.PIPE)
    writers.wait_for_output("written", timeout=120)
    reader.wait_for_output("warm")
    return sum(map(int, writers.output().split()[:-1]))


def migrate_and_read(lab, reader, unread):
    lab.migrate("vm0", "host1")
    print(file=reader.stdin, flush=True)
    assert reader.finish().endswith(f"read {unread}\n")


@pytest.mark.parametrize("when", ["before", "after"])
def test_mlockall_fills_only_the_start_of_each_channel(lab, when):
    lock = "import ctypes; assert ctypes.CDLL(None).mlockall(3) == 0\n"
    program = lock + READER if when == "before" else READER.replace('print("warm"', lock + 'print("warm"')
    reader = lab.start("vm0", PYTHON, "-c", program, 8, stdin=subprocess.PIPE)
    unread = fill(lab, reader, 8, 1)
    mappings = channel_mappings(reader.pid)
    assert count_peers(lab, mappings) == 8
    for mapping in mappings:
        assert mapping["Size"] < MIB // 2 and "dd" in mapping["VmFlags"], "dd keeps it out of a core file"
        assert when == "after" or mapping["Rss"] <= 64 << 10
    migrate_and_read(lab, reader, unread)


def test_channels_take_a_sixteenth_of_a_limited_address_space(lab):
    limit = 96 * MIB
    reader = lab.start("vm0", "prlimit", f"--as={limit}", PYTHON, "-c", READER, 12, stdin=subprocess.PIPE)
    unread = fill(lab, reader, 12, 100)
    assert 0 < sum(mapping["Size"] for mapping in channel_mappings(reader.pid)) <= limit // 16
    migrate_and_read(lab, reader, unread)


def limit_address_space(pid, spare):
    size = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * 4096
    resource.prlimit(pid, resource.RLIMIT_AS, (size + spare, resource.RLIM_INFINITY))


@pytest.mark.parametrize("call", ["mmap", "mremap", "brk"])
def test_channels_give_way_to_a_program_that_needs_their_address_space(lab, call):
    lab.start("vm1", PYTHON, ECHO_PEER, PORT).wait_for_output("listening")
    program = lab.start("vm0", PYTHON, "-c", AT_ITS_LIMIT, lab.addr("vm1"), call)
    assert program.finish() == "allocated\n"


def test_a_channel_gives_way_while_its_peer_is_in_a_run(lab):
    lab.start("vm1", PYTHON, ECHO_PEER, PORT).wait_for_output("listening")
    until_on_rings = """
segments = lambda: connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:]
before = None
while before != (before := segments()):
    for _ in range(20): exchange()
with open"""
    source = AT_ITS_LIMIT.replace("\nwith open", until_on_rings)
    assert lab.start("vm0", PYTHON, "-c", source, lab.addr("vm1"), "brk").finish() == "allocated\n"


def test_channels_leave_most_of_what_a_program_has_not_used_of_its_limit(lab):
    lab.start("vm1", PYTHON, "-c", BURSTS).wait_for_output("listening")
    large = f"import mmap; unused = mmap.mmap(-1, {256 * MIB}); print('large', flush=True); input()"
    reader = lab.start("vm0", PYTHON, "-c", large + LATE_READER, lab.addr("vm1"), stdin=subprocess.PIPE)
    reader.wait_for_output("large")
    spare = 12 * MIB
    limit_address_space(reader.pid, spare)
    print(file=reader.stdin, flush=True)
    reader.wait_for_output("read")
    assert 0 < sum(mapping["Size"] for mapping in channel_mappings(reader.pid)) <= spare // 4


def test_a_reader_in_a_memory_cgroup_is_not_charged_for_its_unread_bytes(lab):
    lab.start("vm1", PYTHON, "-c", BURSTS).wait_for_output("listening")
    with memory_cgroup(64 * MIB) as (group, _):
        command = (PYTHON, "-c", CHARGED_READER, lab.addr("vm1"), group / "memory.stat")
        reader = lab.start("vm0", *command, stdin=subprocess.PIPE)
        try:
            reader.wait_for_output("ready")
            (group / "cgroup.procs").write_text(str(reader.pid))
            print(file=reader.stdin, flush=True)
            reader.wait_for_output("charged", timeout=120)
            assert max(map(int, reader.finish().split()[-2:])) < MIB // 4
        finally:
            reader.kill_group()


def test_a_reader_in_a_memory_cgroup_bears_the_recall_of_many_rings(lab):
    limit = 32 * MIB
    with memory_cgroup(limit) as (group, usage_file):
        reader = lab.start("vm0", PYTHON, "-c", READER, 12, stdin=subprocess.PIPE)
        try:
            reader.wait_for_output("listening")
            (group / "cgroup.procs").write_text(str(reader.pid))
            unread = fill(lab, reader, 12, 128)
            assert count_peers(lab, channel_mappings(reader.pid)) == 12
            assert lab.totals()["shm_bytes"] > 12 * 8192
            assert int((group / usage_file).read_text()) < limit // 2
            lab.cli("agent", "drain")
            print(file=reader.stdin, flush=True)
            assert reader.finish().endswith(f"read {unread}\n")
        finally:
            reader.kill_group()


def test_the_pools_of_a_memory_cgroup_stop_at_a_quarter_of_its_limit(lab):
    """The hoarder asks for all that it can get, in each of many channels."""
    limit = 64 * MIB
    with memory_cgroup(limit) as (group, _):
        server = lab.start("vm0", PYTHON, ECHO_PEER, PORT, env={"NEARWIRE_EAGER": "1"})
        try:
            server.wait_for_output("listening")
            (group / "cgroup.procs").write_text(str(server.pid))
            hoarder = lab.start("vm1", TEST_BIN / "rogue", "hoard", f"{lab.addr('vm0')}:{PORT}", plain=True)
            hoarder.wait_for_output("refused 20 ", timeout=300)
            status = host0(lab)
            assert limit // 8 < status["granted_bytes"] - 4096 * status["channels"] <= limit // 4
        finally:
            server.kill_group()


def test_a_pool_grows_to_hold_a_burst_of_small_writes(lab):
    lab.start("vm1", PYTHON, "-c", BURSTS).wait_for_output("listening")
    reader = lab.start("vm0", PYTHON, "-c", LATE_READER, lab.addr("vm1"), stdin=subprocess.PIPE)
    reader.wait_for_output("read")
    assert 0.75 * MIB <= host0(lab)["granted_bytes"] < 5 * MIB


def test_a_channel_that_is_sealed_before_its_grant_is_read_does_not_stay_mapped(make_lab):
    # The sender offers without waiting for the receiver. It could not ask to meet one that has no name yet.
    lab = make_lab(2, 2, up_args=["--set", "cgroup="])

    def cue(process, word):
        print(word, file=process.stdin, flush=True)
        process.wait_for_output(word)

    receiver = lab.start("vm1", PYTHON, "-c", ON_CUE, stdin=subprocess.PIPE)
    receiver.wait_for_output("listening")
    sender = lab.start("vm0", PYTHON, "-c", ON_CUE, lab.addr("vm1"), stdin=subprocess.PIPE)
    cue(sender, "offered")
    sender.send_signal(signal.SIGSTOP)
    cue(receiver, "offered")
    wait_until(lambda: host0(lab)["channels"] == 1, "a channel")
    lab.cli("agent", "drain")
    wait_until(lambda: host0(lab)["channels"] == 0, "the seal")
    sender.send_signal(signal.SIGCONT)
    cue(sender, "resumed")
    assert not channels_of(sender.pid)
