#!/usr/bin/python3
# Status: fixed
"""Some program has a BPF socket map, which holds nothing and has no hook. The agent's first cgroup2 mount is covered, as in a
container. Every hand-back then fails, so a command outside Nearwire gets a reset in place of its bytes.
It shows only where the kernel refuses BPF iterators.

Control: nothing is covered.
"""

import ctypes
import struct

from rig.two_vms import CONTROL, PYTHON, A, Host, sh, verdict

SERVER = """import socket, subprocess
s = socket.create_server(("", 7000)); print(); c = s.accept()[0]
while c.recv(1) == b"x": c.send(b"x")
print(); input(); subprocess.run(["/usr/bin/head", "-c6"], stdin=c, env={}); print()"""
CLIENT = """import socket, sys, time
c = socket.create_connection((sys.argv[1], 7000))
for _ in range(400): c.send(b"x"); c.recv(1); time.sleep(.002)
c.send(b".unread"); input()"""
NEW_MOUNTS, BPF, SOCKET_MAP = 0x20000, 321, 15

libc = ctypes.CDLL(None)
assert libc.unshare(NEW_MOUNTS) == 0
sh("mount --make-rprivate /")
if not CONTROL:
    sh("mount -t tmpfs cover /sys/fs/cgroup")
assert libc.syscall(BPF, 0, struct.pack("4I", SOCKET_MAP, 4, 4, 1), 16) >= 0

host = Host()
server = host.start("a", *PYTHON, SERVER)
server.stdout.readline()
host.start("b", *PYTHON, CLIENT, A)
server.stdout.readline()
assert host.inside("a", "ss -Htn state established").split()[0] == "0", "the bytes are not in a ring"
print(file=server.stdin)
came = server.stdout.readline().strip()
print(f"expected: 'unread'\ncame:     {came!r}", *host.warnings()[:1])
verdict(came == "unread")
