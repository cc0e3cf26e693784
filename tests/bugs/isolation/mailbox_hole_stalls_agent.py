#!/usr/bin/python3
# Status: open
# Needs: quiet
# Fault: A process can stall its host's agent for seconds, by punching a hole in the memory that they share.
# Harm: operations
# Rank: 64
"""An unprivileged process in one VM stops the agent's main thread, and with it other VMs' migrations.

A guest lends the agent a memfd as its mailbox, and the agent's main thread touches its first page ten times
a second. Here the memfd is 64 MiB and mapped 700 times, and its owner punches a hole over it, which the
seals allow. The kernel makes every fault in the hole wait until the punch is over. Meanwhile another VM is
migrated.

Control: the same work, on a memfd that is not the mailbox.
"""

import ctypes
import fcntl
import mmap
import os
import socket
import struct
import time

from rig.lab import agents_seconds_in_migration
from rig.roles import CONTROL, LAB, NotSetUp, hear, run, start, status, tell


SIZE, MAPPINGS = 64 << 20, 700


def guest(is_control):
    os.setgid(65534), os.setuid(65534)
    mailbox, other = (os.memfd_create("file", os.MFD_ALLOW_SEALING) for _ in range(2))
    for each in (mailbox, other):
        os.ftruncate(each, SIZE), fcntl.fcntl(each, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)
    punched = other if is_control else mailbox
    bell = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    session = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    session.connect("\0nearwire-agent")
    socket.send_fds(session, [struct.pack("4I", 1, 8, 8, 0)], [mailbox, bell.fileno()])  # Hello
    time.sleep(0.3)
    held = [mmap.mmap(punched, SIZE, mmap.MAP_SHARED | mmap.MAP_POPULATE) for _ in range(MAPPINGS)]
    print("ready")
    input()
    began = time.time()
    for size in (4096, SIZE):  # the first page is gone before the long punch begins
        ctypes.CDLL(None).fallocate(punched, 3, ctypes.c_long(0), ctypes.c_long(size))
    print(f"{time.time() - began:.1f}")
    input()


def main():
    rogue = start(0, guest, CONTROL, plain=True)
    assert hear(rogue, 60) == "ready"
    assert status()["vms"][0]["processes"] == 1, "the agent refused the Hello"
    tell(rogue)
    time.sleep(0.25)
    try:
        took = 1000 * agents_seconds_in_migration("vm1", "host1")
    except NotSetUp as error:
        if "host0: no agent answers" not in str(error):
            raise
        print("the stall outlasted the command's patience")
        return True
    punch, restarts = hear(rogue, 60), status()["restarts"]
    print(
        *[line for line in open(f"/run/nearwire/labs/{LAB}/logs/host0.log") if "worker_hung" in line][:1],
        end="",
    )
    print("expected: the agents' part of vm1's migration takes under 500 ms, and the agent does not restart")
    print(f"came: {took:.0f} ms and {restarts} restarts, during a punch of {punch} s in vm0")
    return int(took > 500 or restarts != 0)


run(main, 2, 2)
