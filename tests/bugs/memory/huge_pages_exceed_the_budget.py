#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""With transparent_hugepage/shmem_enabled=always, the host's shared memory goes far past `budget`.

Control: shmem_enabled=never, which is Debian's default.
"""

from pathlib import Path

from rig.two_vms import CONTROL, PYTHON, A, Host, line, verdict

SERVER = """import os, socket
s = socket.create_server(("", 7000), backlog=200); print("listening")
for _ in range(60):
    if os.fork() == 0:
        c = s.accept()[0]
        while byte := c.recv(1): c.send(byte)
        os._exit(0)
input()"""
CLIENT = """import socket, sys
peers = [socket.create_connection((sys.argv[1], 7000)) for _ in range(60)]
for _ in range(200):
    for c in peers: c.send(b"x")
    for c in peers: c.recv(1)
print("done"); input()"""


def shared():
    return next(int(row.split()[1]) >> 10 for row in open("/proc/meminfo") if row.startswith("Shmem:"))


Path("/sys/kernel/mm/transparent_hugepage/shmem_enabled").write_text("never" if CONTROL else "always")
host = Host()
host.nearwire("agent budget 16MiB")
before, most = shared(), 0
assert line(host.start("a", *PYTHON, SERVER)) == "listening"
client = host.start("b", *PYTHON, CLIENT, A)
while (said := line(client, 0.1)) == "(nothing)":
    most = max(most, shared() - before)
assert said == "done" and host.ring_bytes() > 0
print(
    f"expected: at most the budget of 16 MiB, and 4 MiB for mailboxes\ncame:     up to {most} MiB more Shmem in /proc/meminfo"
)
verdict(most <= 20)
