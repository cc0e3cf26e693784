#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A server ends with a request unread in its ring. Its client reads the reset, and has not closed the socket when its VM
departs. The manual asks for `--file-locks` only if several processes hold one connection.

In `control` the server reads the request first.
"""

import subprocess

from rig.two_vms import CONTROL, PYTHON, A, Host, verdict, within

SERVER = f"""import os, select, socket, sys
os.chdir(sys.argv[1]); door = socket.create_server(("", 7000)); os.mkdir("up"); c = door.accept()[0]
while c.recv(1) == b"?": c.send(b"!")
c.send(b"."); select.select([c], [], []); {CONTROL} and c.recv(9); os.kill(os.getpid(), 9)"""
CLIENT = f"""import os, select, socket, sys, time
os.chdir(sys.argv[1]); c = socket.create_connection(("{A}", 7000))
while not os.path.exists("paired"): c.send(b"?"), c.recv(1), time.sleep(.01)
for _ in range(50): c.send(b"?"), c.recv(1), time.sleep(.01)
c.send(b"."), c.recv(1), c.send(b"unread"), select.select([c], [], [])
try: c.recv(1)
except ConnectionResetError: os.mkdir("reset")
os.mkdir("ended")
while True: select.select([c], [], [], 0), time.sleep(.1)"""

host = Host()
folder = host.folder
nothing = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
host.start("a", *PYTHON, SERVER, folder)
assert within(120, (folder / "up").exists)
client = host.start("b", *PYTHON, CLIENT, folder, start_new_session=True, cwd="/", **nothing)
assert within(120, lambda: " shm " in host.nearwire("ss"))
(folder / "paired").touch()
assert within(120, (folder / "ended").exists)
assert (folder / "reset").exists() != CONTROL
host.nearwire(f"vm depart b --images {folder}/images")
within(1, lambda: False)
subprocess.run(f"grep lock /proc/{client.pid}/fdinfo/*", shell=True)
host.inside("b", f"criu dump -t {client.pid} --tcp-established --network-lock nftables -D {folder}/images -o log || true")
errors = [line for line in (folder / "images/log").open() if "Error" in line]
print(*errors)
verdict(not any("FAILED" in line for line in errors))
