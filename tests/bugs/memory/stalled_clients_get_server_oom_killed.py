#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""Under cgroup v2, a server that fits its memory limit on TCP is OOM-killed when some clients stop reading.

Control: both programs outside Nearwire.
"""

import os
from pathlib import Path

from rig.two_vms import CONTROL, PYTHON, A, Host, line, verdict

COUNT, LIMIT = 40, os.environ.get("MAX", "64M")
SERVE = """import os, select, socket, sys, time
open(sys.argv[1] + "/cgroup.procs", "w").write("0")
server = socket.create_server(("", 7000), backlog=500); print("listening")
peers = [server.accept()[0] for _ in range(int(sys.argv[2]))]
for _ in range(100):
    for c in peers: c.send(c.recv(1))
piece, taken, last = bytes(65536), 0, time.time()
for c in peers: c.setblocking(False)
while time.time() < last + 3:  # it writes only to writable sockets, and keeps nothing itself
    for c in select.select([], peers, [], 1)[1]:
        try: taken += c.send(piece); last = time.time()
        except BlockingIOError: pass
print(f"alive: each socket took {taken // len(peers) >> 10} KiB, SO_SNDBUF is {peers[0].getsockopt(1, 7) >> 10} KiB"); input()"""
STALL = """import socket, sys
peers = [socket.create_connection((sys.argv[1], 7000)) for _ in range(int(sys.argv[2]))]
for _ in range(100):
    for c in peers: c.send(b"x")
    for c in peers: c.recv(1)
print("stalled"); input()"""

host = Host()
group = Path(f"/sys/fs/cgroup/server{os.getpid()}")
Path("/sys/fs/cgroup/cgroup.subtree_control").write_text("+memory")
group.mkdir(), (group / "memory.max").write_text(LIMIT)
server = host.start("a", *PYTHON, SERVE, group, COUNT, plain=CONTROL)
assert line(server) == "listening"
client = host.start("b", *PYTHON, STALL, A, COUNT, plain=CONTROL)
assert line(client, 120) == "stalled"
came = line(server, 120)
events = dict(row.split() for row in (group / "memory.events").read_text().splitlines())
print(f"expected: the server lives within memory.max={LIMIT}, with {COUNT} clients that have stopped reading")
print(
    f"came:     {came}; peak {int((group / 'memory.peak').read_text()) >> 20} MiB, oom_kill {events['oom_kill']}"
)
assert came.startswith("alive") or events["oom_kill"] != "0"
verdict(came.startswith("alive"))
