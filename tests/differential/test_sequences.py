"""Compares Nearwire with the kernel on generated call sequences, between two VMs that migrate.

NEARWIRE_SEQUENCES sets how many of each mix, and NEARWIRE_SEED repeats a run. A failure also prints
NEARWIRE_REPLAY, which runs its one sequence so many times, for differences that depend on timing.
"""

import collections
import functools
import json
import os
import socket

import pytest
from harness import TEST_BIN, Process
from mover import SHARDS, in_shards, new_seed, serve_migrations

# Otherwise the ends would learn that their connections are too short for rings.
EAGER = {"NEARWIRE_EAGER": "1"}


def acknowledge_at_once(lab, vms):
    """Delayed ACKs would make some answers depend on a timer."""
    for vm, peer in (vms, reversed(vms)):
        for address in (lab.addr(peer), lab.addr(peer, ipv6=True)):
            lab.run(vm, "ip", "route", "add", address, "dev", "eth0", "quickack", "1", plain=True)


def run_driver(lab, shard, seed, count, mix):
    vms = [f"vm{2 * shard}", f"vm{2 * shard + 1}"]
    acknowledge_at_once(lab, vms)
    ends = []
    for plain in (True, False):
        for vm in vms:
            ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with theirs:
                lab.start(vm, TEST_BIN / "differential_end", plain=plain, stdin=theirs, env=EAGER)
            ends.append(ours)
    numbers = [end.fileno() for end in ends]
    addresses = [lab.addr(vms[1]), lab.addr(vms[1], ipv6=True)]
    command = [TEST_BIN / "differential_driver", *addresses, *map(str, numbers), mix]
    parameters = f"seed={seed} max_success={count} max_size=80 {os.environ.get('RC_PARAMS', '')}"
    env = os.environ | {"RC_PARAMS": parameters}
    start = functools.partial(Process, command, env=env, pass_fds=numbers)
    driver = serve_migrations(lab, start, vms.__getitem__, seed)
    if driver.returncode != 0:
        print(lab.cli("ss", *vms).stdout)
    return driver


@pytest.mark.parametrize(
    "mix, usual_count, least_on_rings",
    [("traffic", 2000, 1 / 3), ("endings", 2000, 1 / 10), ("focused", 500, 1 / 10)],
)
def test_sequences_give_the_kernels_answers(make_lab, mix, usual_count, least_on_rings):
    count = int(os.environ.get("NEARWIRE_SEQUENCES", usual_count))
    seed = new_seed()
    lab = make_lab(2, 2 * SHARDS)
    drivers = in_shards(lambda shard: run_driver(lab, shard, seed + shard, -(-count // SHARDS), mix))
    if failed := [driver.output() for driver in drivers if driver.returncode != 0]:
        pytest.fail(f"NEARWIRE_SEED={seed} NEARWIRE_SHARDS={SHARDS}\n" + "\n".join(failed), pytrace=False)
    totals = collections.Counter()
    for driver in drivers:
        totals.update(json.loads(driver.output().splitlines()[-1]))
    print(f"seed {seed}: {dict(totals)}")
    assert totals["sequences"] >= count
    if "NEARWIRE_REPLAY" in os.environ:
        return
    assert all(totals[each] > 0 for each in ("migrations", "short_writes", "sleeps"))
    assert totals["sends_on_rings"] > totals["sends"] * least_on_rings
