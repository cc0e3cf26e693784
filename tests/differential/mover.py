"""Runs programs that ask, from inside a VM, to be migrated."""

import os
import random
import socket
from concurrent.futures import ThreadPoolExecutor

# A shard mostly waits for migrations, so several fit on a core.
SHARDS = int(os.environ.get("NEARWIRE_SHARDS", min(16, 3 * len(os.sched_getaffinity(0)))))


def in_shards(work, count=SHARDS):
    """Returns work(0), work(1), ..., run side by side."""
    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(work, range(count)))


def serve_migrations(lab, start, vm_for):
    """Calls start(stdin=...), and until that process ends moves the VM that each byte from it names."""
    ours, theirs = socket.socketpair()
    with ours:
        with theirs:
            process = start(stdin=theirs)
        while request := ours.recv(1):
            vm = vm_for(request[0])
            (other,) = set(lab.hosts) - {lab.host_of[vm]}
            lab.migrate(vm, other, *["--freeze-first"] * (random.random() < 0.25))
            ours.send(b"k", socket.MSG_NOSIGNAL)
    process.wait()
    return process
