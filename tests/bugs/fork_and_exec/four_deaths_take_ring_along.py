#!/usr/bin/python3
# Status: open
# Fault: If a writer and its reader are killed together with the agent's worker and its keeper, their forked children get a reset in place of the ring's unread bytes.
# Harm: bytes
# Rank: 85
# Why: The keeper shares the worker's memory, so the kernel's OOM killer ends both, and no other process has the ring.
"""A writer with bytes in its ring and their reader both fork and are killed, while the agent is paused. The worker is then killed
with every process that shares its memory. In `control` the keeper lives.
"""

import ctypes
import os
import signal

from rig.commands import nw
from rig.lab import status
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need

KCMP, KCMP_VM = 312, 1
KILLED = "os.fork() and os.kill(os.getpid(), signal.SIGKILL)"


def sharing_memory_with(worker):
    pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]
    return [pid for pid in pids if ctypes.CDLL(None).syscall(KCMP, worker, pid, KCMP_VM, 0, 0) == 0]


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    worker = status()["worker_pid"]
    victims = [worker] if CONTROL else sharing_memory_with(worker)
    nw("lab", "pause", "host0")
    writer("c.send(bytes(100))"), need_ring_bytes(reader)
    for end in writer, reader:
        end(KILLED), end.p.wait()
    for pid in victims:
        os.kill(pid, signal.SIGKILL)
    nw("lab", "resume", "host0")
    reader.tell("c.recv(100, socket.MSG_WAITALL)"), writer("c.send(b'x')")
    print("the reader's child got", came := reader.hear())
    need(came in (100, "ECONNRESET"), "that is a worse bug than this one")
    return came != 100


run(main)
