#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""After `vm depart`, CRIU still cannot dump a process that has used rings and is now asleep in a call that
is not on a socket.

Control: the process sleeps in recv instead, which the departure wakes.
"""

import subprocess
import time

from rig.two_vms import CONTROL, PYTHON, A, Host, sh, verdict, within

SERVER = """import os, socket, sys, time
os.chdir(sys.argv[1])
s = socket.create_server(("", 7000)); open("up", "w").close(); c = s.accept()[0]
while (byte := c.recv(1)) == b"x": c.send(byte)
open("idle", "w").close()
c.recv(1) if sys.argv[2] == "True" else time.sleep(999)"""
CLIENT = """import socket, sys, time
c = socket.create_connection((sys.argv[1], 7000))
for _ in range(400): c.send(b"x"); c.recv(1); time.sleep(.005)
c.send(b"."); input()"""

host = Host()
folder = host.folder
nothing = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
server = host.start("a", *PYTHON, SERVER, folder, CONTROL, start_new_session=True, cwd="/", **nothing)
assert within(60, (folder / "up").exists)
host.start("b", *PYTHON, CLIENT, A)
assert within(60, (folder / "idle").exists) and host.ring_bytes() > 0
host.nearwire("vm depart a")
time.sleep(5)
print("it holds:", sh(f"ls -l /proc/{server.pid}/fd | grep -c socket"), "sockets")
status = host.inside(
    "a",
    f"criu dump --tcp-established --file-locks --ext-unix-sk --network-lock nftables -D {folder} -o dump.log -t {server.pid} >/dev/null; echo $?",
)
errors = [
    row for row in (folder / "dump.log").read_text().splitlines() if "Error" in row and "tun" not in row
]
print(f"expected: criu dump succeeds 5 s after `vm depart`\ncame:     status {status}", *errors[:2])
verdict(status == "0")
