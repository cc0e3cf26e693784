"""Judges conversations whose ends change hands and are killed, while VMs move and agents fail.

mortal_end.cpp has the ends. $MORTALS_SECONDS and $MORTALS_SEED give a longer or another run.
"""

import collections
import errno
import mmap
import os
import random
import struct
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import TEST_BIN, Lab, wait_until

SECONDS = float(os.environ.get("MORTALS_SECONDS", 5))
SEED = int(os.environ.get("MORTALS_SEED", 1))
LANES = int(os.environ.get("MORTALS_LANES", 4))
ACTS = "nothing exit close lend idle exec outside pass ask splice abort die die_soon heir".split()
KILLS = ACTS[-3:]
CHANGES = sum(1 << ACTS.index(act) for act in "exit close lend exec outside pass ask splice".split())
CLOSED, END_OF_FILE, WRONG_BYTE, GAVE_UP, ABORTED = -1, -2, -3, -4, -5
RESETS = [errno.ECONNRESET, errno.EPIPE]
AFTER_KILL = [*RESETS, errno.ENOTCONN]  # a next holder can get that in place of a killed writer's bytes
HEAD, PATTERN = struct.Struct("5q"), 2 << 20
PERIOD = 1_000_003
End = collections.namedtuple(
    "End", "sent sending got is_reading ending step acted acts acts_on_ring is_doomed has_begun is_gone"
)
END = struct.Struct(f"{len(End._fields)}q")


def breach(own, peer):
    """The promise that one end's record breaks, if any."""
    was_killed = own.is_doomed or peer.is_doomed
    if own.ending == WRONG_BYTE or own.got > peer.sending:
        return "a wrong byte"
    if own.ending == END_OF_FILE and own.got < peer.sent:
        return "a clean end after lost bytes"
    if own.ending == END_OF_FILE and (peer.ending > 0 or peer.ending == ABORTED) and not own.is_doomed:
        return "a clean end of a stream that an error cut short"
    if own.ending == END_OF_FILE and peer.ending != CLOSED and not was_killed:
        return "a clean end that nobody sent"
    if own.ending > 0 and own.ending not in (AFTER_KILL if was_killed else RESETS * (peer.ending == ABORTED)):
        return f"a needless {errno.errorcode[own.ending]}"
    if not own.is_gone:
        return "a call that never returns"
    if own.ending == 0 and not own.is_doomed:
        return "a crash"
    return None


class Book:
    def __init__(self, file, acts, is_brief):
        file.truncate(HEAD.size + PATTERN + (2 << 18) * END.size)
        self.path, self.memory = file.name, mmap.mmap(file.fileno(), 0)
        HEAD.pack_into(self.memory, 0, 0, 0, SEED, sum(1 << ACTS.index(act) for act in acts), is_brief)
        self.memory.seek(HEAD.size)
        self.memory.write((random.Random(SEED).randbytes(PERIOD) * 3)[:PATTERN])

    def close(self):
        self.memory[8] = 1

    def end(self, number, side):
        return End(*END.unpack_from(self.memory, HEAD.size + PATTERN + (2 * number + side) * END.size))

    def pairs(self):
        return {n: (self.end(n, 0), self.end(n, 1)) for n in range(1, HEAD.unpack_from(self.memory)[0] + 1)}

    def acts_on_rings(self):
        return sum(end.acts_on_ring for pair in self.pairs().values() for end in pair)


def move_apart_and_together(lab, dice):
    for vm in dice.choices(["vm0", "vm1"], k=2):
        (other,) = set(lab.hosts) - {lab.host_of[vm]}
        lab.migrate(vm, other, *dice.choice([[], ["--freeze-first"], ["--blackout-ms", 50]]))


def kill_agent(lab, _dice):
    lab.cli("lab", "kill-agent", lab.host_of["vm0"])


def freeze_agent(lab, dice):
    lab.cli("lab", "pause", host := lab.host_of["vm0"])
    time.sleep(dice.uniform(0, 0.5))
    lab.cli("lab", "resume", host)


def drain_agent(lab, dice):
    agent = "--state-dir", lab.state_folder(lab.host_of["vm0"])
    lab.cli("agent", "drain", *agent, check=False)
    time.sleep(dice.uniform(0, 0.1))
    wait_until(lambda: lab.cli("agent", "undrain", *agent, check=False).returncode == 0, "the agent")


FAULTS = [move_apart_and_together, kill_agent, freeze_agent, drain_agent]


def record(acts, faults, plain=False, is_brief=False):
    with Lab(hosts=2, vms=2) as lab, tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        book = Book(file, acts, is_brief)
        options = {"plain": plain, "env": {} if is_brief else {"NEARWIRE_EAGER": "1"}}
        lab.serve("vm1", 7500, TEST_BIN / "mortal_end", book.path, 2 * LANES, **options)
        callers = lab.start("vm0", TEST_BIN / "mortal_end", book.path, LANES, lab.addr("vm1"), **options)
        plain or wait_until(lambda: book.acts_on_rings() >= 20, "acts on unread ring bytes", 120)
        until = time.monotonic() + SECONDS

        def repeat(fault):
            dice, count = random.Random(f"{SEED} {fault.__name__}"), 0
            while time.sleep(dice.uniform(0, 1.5)) or time.monotonic() < until:
                fault(lab, dice)
                count += 1
            return f"{fault.__name__}: {count}"

        with ThreadPoolExecutor() as pool:
            print(*pool.map(repeat, faults))
        time.sleep(max(until - time.monotonic(), 0))
        book.close()
        until = time.monotonic() + 60
        while time.monotonic() < until and not (
            callers.poll() is not None and all(end.is_gone for pair in book.pairs().values() for end in pair)
        ):
            time.sleep(0.1)
        lab.verify()
        print(f"{len(book.pairs())} conversations, {book.acts_on_rings()} acts on unread ring bytes")
        print({name: count for name, count in lab.totals().items() if name.endswith("_bytes")})
        return book.pairs()


def show(end):
    return end._replace(acts=[act for bit, act in enumerate(ACTS) if end.acts >> bit & 1])


def judge(pairs):
    ends = [(n, *order) for n, pair in pairs.items() for order in (pair, pair[::-1])]
    bereaved = [(own, peer) for _, own, peer in ends if peer.is_doomed and not own.is_doomed]
    # TCP gives these every byte, and no error. Rings may not, as the known faults say.
    fates = collections.Counter(
        ("a reset" if own.ending > 0 else "no error", "changed hands" if own.acts & CHANGES else "alone")
        for own, peer in bereaved
        if own.sending == peer.got
    )
    print("the peers of killed ends that had read everything got", dict(fates))
    breaches = collections.defaultdict(list)
    for number, own, peer in ends:
        if promise := breach(own, peer):
            breaches[promise].append(f"  {number}: {show(own)}\n    {show(peer)}")
    for promise, cases in breaches.items():
        print(f"{len(cases)} times {promise}", *cases[:8], sep="\n")
    assert not list(breaches)


def test_the_judge_finds_each_breach():
    good = End(10, 10, 10, 0, END_OF_FILE, 0, 0, 0, 0, 0, 1, 1)
    peer = good._replace(ending=CLOSED)
    assert breach(good, peer) is None
    endings = [{"ending": ending} for ending in (WRONG_BYTE, errno.EPIPE, 0)]
    for change in {"got": 9}, {"got": 11}, {"is_gone": 0}, *endings:
        assert breach(good._replace(**change), peer)
    assert breach(good, peer._replace(ending=0))
    assert breach(good, peer._replace(ending=errno.ECONNRESET, is_doomed=1))


@pytest.mark.parametrize("is_brief", [False, True], ids=["long", "brief"])
def test_plain_tcp_keeps_the_promises(is_brief):
    judge(record(ACTS, [move_apart_and_together], plain=True, is_brief=is_brief))


@pytest.mark.parametrize("faults", [[], FAULTS], ids=["calm", "faults"])
@pytest.mark.parametrize("acts", [ACTS[: -len(KILLS)], ACTS], ids=["living", "killed"])
@pytest.mark.parametrize("is_brief", [False, True], ids=["long", "brief"])
def test_rings_keep_the_promises(is_brief, acts, faults):
    judge(record(acts, faults, is_brief=is_brief))
