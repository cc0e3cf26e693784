#!/usr/bin/python3
# Status: fixed
"""A `sleep` outside Nearwire has a file of a file system that has stopped answering. A client in its VM exits, and the VM
migrates. In `control` the client closes its connection first.
"""

import ctypes
import errno
import os
import select
import struct
import threading
import time

from rig.commands import NEARWIRE, expect, run as command, spawn
from rig.lab import in_vm
from rig.pair import CONTROL, End, connect, run
from rig.verdict import need

FSOPEN, FSCONFIG, FSMOUNT, SET_STRING, CREATE = 430, 431, 432, 1, 6
GET_ATTRIBUTES, OPEN, FLUSH, BEGIN = 3, 14, 25, 26


def mount_nowhere():
    """Returns the device and a path of a FUSE file system that is one file, and is in no table of mounts."""
    call = ctypes.CDLL(None).syscall
    device, context = os.open("/dev/fuse", os.O_RDWR), call(FSOPEN, b"fuse", 1)
    for key, value in {"fd": device, "rootmode": 100000, "user_id": 0, "group_id": 0}.items():
        call(FSCONFIG, context, SET_STRING, key.encode(), str(value).encode(), 0)
    call(FSCONFIG, context, CREATE, None, None, 0)
    need((mount := call(FSMOUNT, context, 1, 0)) >= 0, "no FUSE")
    return device, f"/proc/{os.getpid()}/fd/{mount}"


def serve_until(device, stall):
    attributes = struct.pack("QII6Q10I", 600, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0o100444, 1, 0, 0, 0, 4096, 0)
    answers = {BEGIN: struct.pack("II", 7, 31).ljust(64, b"\0"), GET_ATTRIBUTES: attributes, OPEN: bytes(16), FLUSH: b""}
    while not stall.is_set():
        if select.select([device], [], [], 0.05)[0]:
            _, operation, number = struct.unpack_from("IIQ", os.read(device, 1 << 17))
            answer = answers.get(operation, b"")
            os.write(device, struct.pack("IiQ", 16 + len(answer), -errno.ENOSYS * (operation not in answers), number) + answer)


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    need(client("c.fileno()") == 3, "the connection has another number")
    device, path = mount_nowhere()
    try:
        stall = threading.Event()
        (serving := threading.Thread(target=serve_until, args=[device, stall], daemon=True)).start()
        expect(spawn(*in_vm("vm0", plain=True), "sh", "-c", f"exec 3<{path}; echo open; exec sleep 100"), "open")
        stall.set(), serving.join()
        if CONTROL:
            client("c.close()")
        client("os.fork() or os._exit(0)\nos.wait()")  # so that the agent looks for heirs
        client.tell("os._exit(0)"), client.p.wait()
        time.sleep(0.5)
        moves = [command(NEARWIRE, "lab", "migrate", "vm0", "host1", check=False) for _ in range(1 if CONTROL else 2)]
        print("the migrations gave", *(f"{each.returncode} {each.stderr}" for each in moves))
        if select.select([device], [], [], 0)[0]:
            _, operation, *_, caller = struct.unpack_from("IIQQIII", os.read(device, 1 << 17))
            print(f"the file system has request {operation} from", open(f"/proc/{caller}/cmdline").read().split("\0")[:2])
    finally:
        os.close(device)
    return moves[0].returncode != 0


run(main)
