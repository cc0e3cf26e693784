#!/usr/bin/python3
# Status: fixed
"""The host's shared memory grows to many times `budget`, while `status` shows next to none.

A collector accepts uploads, and is slow to read the last part of each. Each uploader is a process of its
own, which writes and exits. Its channel then leaves the budget, although the unread bytes stay in its
pages. Those are charged to the agent, whose memory limit the manual says need only be `budget`.

Control: the uploaders stay alive, so that their channels do not end.
"""

import contextlib
import os
import socket
import time

from rig.roles import CONTROL, chat, hear, lab, run, start, status, tell


BUDGET, UPLOADS, LAST = 16 << 20, 120, 900_000


def collector():
    listener = socket.create_server(("", 7000))
    print("listening")
    held = []
    for _ in range(UPLOADS):
        held.append(s := chat(listener.accept()[0], False))
        for _ in range(4):
            s.recv(1)  # the burst has been written
            left = LAST - 1
            time.sleep(0.01)
            while left:
                left -= len(s.recv(left))
            s.send(b"k")
    input()
    print(sum(len(s.recv(LAST, socket.MSG_WAITALL)) == LAST for s in held))


def uploaders(host):
    for _ in range(UPLOADS):
        done, says = os.pipe()
        if os.fork() == 0:
            s = chat(socket.create_connection((host, 7000)), True)
            for _ in range(4):
                s.sendall(bytes(LAST)), s.recv(1), time.sleep(0.005)
            s.sendall(bytes(LAST))
            os.write(says, b"!")
            time.sleep(100 * os.environ.get("STAY", "").count("1"))
            os._exit(0)
        os.read(done, 1), os.close(done), os.close(says)
    print("uploaded")
    input()


def shared_memory_of(pid):
    files = {}
    for name in os.listdir(folder := f"/proc/{pid}/map_files"):
        with contextlib.suppress(OSError):
            if "nearwire-channel" in os.readlink(f"{folder}/{name}"):
                each = os.stat(f"{folder}/{name}")
                files[each.st_ino] = each.st_blocks * 512
    return len(files), sum(files.values())


def main():
    os.environ["STAY"] = str(int(CONTROL))
    server = start(0, collector)
    assert hear(server) == "listening"
    assert hear(start(1, uploaders, lab("addr", "vm0")), 90) == "uploaded"
    time.sleep(3)
    (channels, used), figures = shared_memory_of(server.pid), status()
    tell(server)
    print(f"expected: at most {BUDGET >> 20} MiB of shared memory")
    print(
        f"came: {used / 2**20:.1f} MiB in {channels} channels; status says {figures['totals']['shm_memory_bytes'] / 2**20:.1f} MiB, "
        f"and {figures['granted_bytes'] / 2**20:.1f} granted; {hear(server)} of {UPLOADS} uploads whole"
    )
    return 1 if used > BUDGET else 0 if figures["totals"]["shm_bytes"] else 2


run(main, 1, 2, "--budget", BUDGET)
