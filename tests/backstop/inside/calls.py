"""What the hook does with each kind of unseen call, and its own life."""

import json
import os
import signal
import struct
import subprocess
import threading
from pathlib import Path

import pytest
from harness import NEARWIRE, PYTHON, TEST_BIN, wait_until

PINS = Path("/sys/fs/bpf/nearwire")
WHOLE = "1000 bytes, then EOF"
TURNED_BACK, REFUSED = {"calls_turned_back"}, {"calls_refused"}
MOST_ENTRIES = 1 << 19

# Asks for a guard on each of 20 sockets, and prints how many have got one.
GUARD_MANY = """
import ctypes, errno, socket, sys
libc, word = ctypes.CDLL(None, use_errno=True), ctypes.c_uint64(1)
def is_guarded(each):
    libc.getsockopt(each.fileno(), 6, 0x4e59, ctypes.byref(word), ctypes.byref(ctypes.c_int()))
    return ctypes.get_errno() != errno.ENOSPC
held = [socket.socket() for _ in range(20)]
print("guarded", sum(map(is_guarded, held)), "in all", flush=True)
sys.stdin.read()
"""

# Takes a process's socket, and prints the outcome.
TAKE = """
import ctypes, errno, os, sys
taken = ctypes.CDLL(None, use_errno=True).syscall(438, os.pidfd_open(int(sys.argv[1])), int(sys.argv[2]), 0)
print("taken" if taken >= 0 else errno.errorcode[ctypes.get_errno()])
"""

# It runs each line of its input as a command, and says how many segments TCP brings in 1,000 round trips.
TALK = """
import os, select, socket, struct, sys
s, loop = socket.create_connection((sys.argv[1], 7000)), select.epoll()
os.set_inheritable(loop.fileno(), True), loop.register(s, select.EPOLLIN)
def segments(): return struct.unpack_from("I", s.getsockopt(6, 0x4e57, 160), 152)[0]
print(os.getpid(), s.fileno(), flush=True)
for line in sys.stdin:
    if line.strip(): os.system(line)
    before = segments()
    for _ in range(1000): s.send(b"e"), loop.poll(), s.recv(1)
    print(segments() - before, flush=True)
"""


def bpftool(*words):
    return json.loads(subprocess.check_output(["bpftool", "--json", *map(str, words)]) or "null")


def programs():
    return {each["id"]: each["name"] for each in bpftool("prog") if each.get("name", "").endswith("_read")}


def set_total(index, value):
    """For the field of that number in `struct Totals`."""
    place = ["pinned", PINS / "totals", "key", 0, 0, 0, 0]
    totals = bytearray(int(byte, 16) for byte in bpftool("map", "lookup", *place)["value"])
    struct.pack_into("q", totals, 8 * index, value)
    bpftool("map", "update", *place, "value", *totals)


def status(lab):
    return json.loads(lab.cli("backstop", "status", "--json").stdout)


def test_the_kind_of_program_suits_the_kernel(lab):
    kind = "traced" if "lsm=" in Path("/proc/cmdline").read_text() else "lsm"
    assert list(programs().values()) == [f"{kind}_read"]
    checks = json.loads(lab.cli("doctor", "--json", check=False).stdout)["checks"]
    assert [each["outcome"] for each in checks if each["check"] == "backstop"] == ["ok"]


@pytest.mark.parametrize(
    "case, outcome, counted",
    [
        ("read", WHOLE, TURNED_BACK),
        ("write", "abc", TURNED_BACK),
        ("mixed", "every byte", TURNED_BACK),
        ("flags", WHOLE, TURNED_BACK),
        ("dup", WHOLE, TURNED_BACK),
        ("child", WHOLE, TURNED_BACK),
        ("masked", WHOLE, TURNED_BACK),
        ("masked_thread", WHOLE, TURNED_BACK),
        ("asleep", WHOLE, set()),
        ("exec_io_uring", WHOLE, set()),
        ("exec", WHOLE, TURNED_BACK),
        ("masked_exec", WHOLE, TURNED_BACK),
        ("fork_exec", WHOLE, TURNED_BACK),
        ("vfork_exec", WHOLE, TURNED_BACK),
        ("sandboxed_exec", WHOLE, set()),
        ("dup_close", WHOLE, set()),
        ("fcntl_close", WHOLE, set()),
        ("dup_replace", WHOLE, set()),
        ("dup_exec", WHOLE, set()),
        ("renumbered", "every byte", set()),
        ("replaced", "5 bytes, then EOF", set()),
        ("reused", "5 bytes, then EOF", set()),
        ("wholly_masked", "0 bytes, then ECONNRESET", REFUSED),
        ("deaf_exec", f"ECONNRESET, and {WHOLE}", REFUSED),
        ("deaf_replaced", "5 bytes, then EOF", set()),
        ("deaf_dup_close", WHOLE, set()),
        ("fork_heir", f"0 bytes, then ENOTCONN\n{WHOLE}", TURNED_BACK),
        ("vfork_heir", f"0 bytes, then ENOTCONN\n{WHOLE}", TURNED_BACK),
        ("io_uring", "0 bytes, then ECONNRESET", REFUSED),
    ],
)
def test_unseen_call(lab, caught, case, outcome, counted):
    assert lab.run("vm1", TEST_BIN / "unseen", case, lab.addr("vm0")).stdout.strip() == outcome
    assert caught() == counted


def test_an_unseen_read_is_turned_back_after_a_restore(lab):
    reader = lab.start("vm1", TEST_BIN / "unseen", "restored", lab.addr("vm0"), stdin=subprocess.DEVNULL)
    reader.wait_for_output("ready")
    threading.Thread(target=reader.wait, daemon=True).start()  # The restore needs its id.
    lab.migrate("vm1", "host1", "--criu")
    lab.migrate("vm1", "host0")
    wait_until(lambda: "bytes, then" in reader.output(), "the restored reader", timeout=300)
    assert WHOLE in reader.output()


def test_another_programs_flags_do_not_cost_it_its_exec(lab):
    assert lab.run("vm1", TEST_BIN / "unseen", "bystander", plain=True).stdout == "executed\n"


def test_a_socket_that_is_copied_unseen_before_it_has_rings_gets_none(lab):
    client = lab.run("vm1", TEST_BIN / "unseen", "early_dup", lab.addr("vm0"), check=False)
    assert "failed: get onto rings" in client.stdout


def test_an_unknown_programs_own_memory_keeps_it_on_tcp(lab):
    client = lab.run("vm1", TEST_BIN / "unseen", "own_memory", lab.addr("vm0"), check=False)
    assert "failed: get onto rings" in client.stdout


class Talker:
    def __init__(self, lab):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 1}
        self._process = lab.start("vm1", PYTHON, "-c", TALK, lab.addr("vm0"), **pipes)
        place = self._process.stdout.readline().split()
        self.take = lambda: lab.run("vm1", PYTHON, "-c", TAKE, *place, plain=True).stdout.strip()

    def is_on_rings(self, after=""):
        print(after, file=self._process.stdin)
        return int(self._process.stdout.readline()) == 0


def test_an_outside_taker_is_refused_only_while_there_are_rings(lab):
    talker = Talker(lab)
    wait_until(talker.is_on_rings, "rings")
    assert talker.take() == "EBUSY" and talker.is_on_rings()
    lab.cli("agent", "drain")
    assert not talker.is_on_rings() and talker.take() == "taken"
    lab.cli("agent", "undrain")
    later = Talker(lab)
    wait_until(later.is_on_rings, "rings")
    assert not any(talker.is_on_rings() for _ in range(3))


def test_an_epoll_set_has_rings_again_once_its_last_heir_has_gone(lab, folder):
    talker = Talker(lab)
    wait_until(talker.is_on_rings, "rings")
    talker.is_on_rings(after=f"sleep 1000 >/dev/null & echo $! >{folder}/heir")
    assert not any(talker.is_on_rings() for _ in range(3))
    os.kill(int((folder / "heir").read_text()), signal.SIGKILL)
    wait_until(talker.is_on_rings, "rings")


def test_rings_return_to_a_program_that_sleeps_through_its_migrations(lab):
    talker = Talker(lab)
    wait_until(talker.is_on_rings, "rings")
    for host in "host1", "host0":
        assert json.loads(lab.cli("lab", "migrate", "vm1", host, "--json").stdout)["mappings"] > 0
    wait_until(talker.is_on_rings, "rings")


def test_no_call_slips_through_an_upgrade_or_the_agents_death(lab):
    reader = lab.start("vm1", TEST_BIN / "unseen", "peek", lab.addr("vm0"), stdin=subprocess.PIPE)
    reader.wait_for_output("peeking")
    first = programs()
    lab.cli("backstop", "attach")
    assert programs() == first
    set_total(0, 0)  # as if another release had attached it
    lab.cli("backstop", "attach")
    wait_until(lambda: not programs().keys() & first, "the old programs to go")
    assert list(programs().values()) == list(first.values())
    lab.cli("lab", "kill-agent", "host0")
    assert WHOLE in reader.finish()


def test_a_vm_gets_half_of_the_free_entries_and_they_come_back(lab):
    before = status(lab)["sockets"]
    set_total(1, MOST_ENTRIES - 16)
    holders = []
    for vm, share in ("vm2", 8), ("vm3", 4):
        holders.append(lab.start(vm, PYTHON, "-c", GUARD_MANY, plain=True, stdin=subprocess.PIPE))
        holders[-1].wait_for_output("in all")
        assert f"guarded {share} in all" in holders[-1].output()
    for holder in holders:
        holder.finish()
    wait_until(lambda: status(lab)["sockets"] == MOST_ENTRIES - 16, "the entries to be freed")
    set_total(1, before)


def test_it_is_detached_only_after_a_drain_and_never_from_a_container(lab):
    assert "agent drain" in lab.cli("backstop", "detach", check=False).stderr
    lab.cli("agent", "drain")
    contained = ["unshare", "--pid", "--fork", "--mount-proc", NEARWIRE, "backstop"]
    for verb in "attach", "detach":
        refused = subprocess.run([*contained, verb], env=lab.env, capture_output=True, text=True)
        assert refused.returncode == 1 and "container" in refused.stderr
    assert status(lab)["attached"]
    lab.cli("backstop", "detach")
    wait_until(lambda: not programs(), "the programs to go")
    lab.cli("backstop", "attach", env={"NEARWIRE_BACKSTOP": "0"})
    assert status(lab) == {"attached": False} and not PINS.exists()
