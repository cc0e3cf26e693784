#!/usr/bin/python3
# Status: fixed
# Ringless: It checks who may use the agent, and how it files their VMs, which needs no ring.
# Needs: quiet
"""After the worker's death, one busy process keeps every VM of the host without an agent for 3 s.

A process in vm0 prefaults a large region, as a database does with its heap, while another of its threads
maps memory. So its memory lock is taken for some seconds. (The region is read-only zeros, to spare the
machine.) The worker is killed just then. Its successor waits on its main thread for the look into that
process, and so does the migration of vm1.

Control: the same prefaulting, in a process of vm0 that began it only after the restart.
"""

import ctypes
import mmap
import socket
import threading
import time

from rig.lab import agents_seconds_in_migration
from rig.roles import CONTROL, hear, lab, run, start, status, tell


def database():
    listener = socket.create_server(("127.0.0.1", 0))
    socket.create_connection(listener.getsockname()).send(b"x")  # so that it has a session
    size, libc = 64 << 30, ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    heap = ctypes.c_void_p(
        libc.mmap(
            None,
            ctypes.c_size_t(size),
            mmap.PROT_READ,
            mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS,
            -1,
            ctypes.c_long(0),
        )
    )
    assert libc.madvise(heap, ctypes.c_size_t(size), mmap.MADV_NOHUGEPAGE) == 0
    print("ready")
    input()
    began = time.time()
    threading.Timer(
        0.05,
        libc.mmap,
        (None, ctypes.c_size_t(4096), 3, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, ctypes.c_long(0)),
    ).start()
    libc.madvise(heap, ctypes.c_size_t(size), 22)  # MADV_POPULATE_READ
    print(f"{time.time() - began:.1f}")


def main():
    busy = start(0, database)
    assert hear(busy) == "ready"
    if CONTROL:
        lab("kill-agent", "host0"), status()
    tell(busy)
    time.sleep(0.2)
    began = time.time()
    if not CONTROL:
        lab("kill-agent", "host0")
    took = time.time() - began + agents_seconds_in_migration("vm1", "host1")
    print("expected: the agents have moved vm1 within 1 s")
    print(f"came: after {took:.2f} s, while vm0 prefaulted for {hear(busy, 60)} s")
    return int(took > 1)


run(main, 2, 2)
