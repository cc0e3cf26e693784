"""Runs programs that ask, from inside a VM, to be migrated."""

import os
import random
import socket
from concurrent.futures import ThreadPoolExecutor

# A shard mostly waits for migrations, so several fit on a core.
SHARDS = int(os.environ.get("NEARWIRE_SHARDS", min(16, 3 * len(os.sched_getaffinity(0)))))


def new_seed():
    seed = int(os.environ.get("NEARWIRE_SEED", random.randrange(2**32)))
    print(f"NEARWIRE_SEED={seed} NEARWIRE_SHARDS={SHARDS}", flush=True)
    return seed


def in_shards(work, count=SHARDS):
    """Returns work(0), work(1), ..., run side by side."""
    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(work, range(count)))


def serve_migrations(lab, start, vm_for, seed):
    """Calls start(stdin=...), and until that process ends moves the VM that each request's first byte names.

    The rest of a request says what the process is doing, for the report of a migration that fails.
    """
    choices = random.Random(seed)
    ours, theirs = socket.socketpair()
    with ours:
        with theirs:
            process = start(stdin=theirs)
        while request := ours.recv(1 << 16):
            vm = vm_for(request[0])
            (other,) = set(lab.hosts) - {lab.host_of[vm]}
            try:
                lab.migrate(vm, other, *["--freeze-first"] * (choices.random() < 0.25))
            except Exception as error:
                raise AssertionError(f"{vm} did not migrate in {request[1:].decode()}") from error
            ours.send(b"k", socket.MSG_NOSIGNAL)
    process.wait()
    return process
