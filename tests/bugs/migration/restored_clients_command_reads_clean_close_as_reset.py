#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A client runs some command. Its server then sends a whole answer and closes cleanly, and the client writes once more, which
draws a reset. After a move by CRIU it gives the connection to `cat`, which must read the answer and the end of the file.

`control` leaves that last write out.
"""

import os
import socket
import subprocess
import tempfile
import time

from rig.commands import run as run_command, until
from rig.lab import in_vm, lab, status
from rig.roles import address, hear, role_command, run, start, verdict
from rig.verdict import CONTROL, need

APART = ["sh", "-c", 'cd /; setsid "$@" </dev/null >/dev/null 2>&1 &', "sh"]
PORT, CLOSE_WAIT = 7100, 8


def serve():
    listener = socket.create_server(("", PORT))
    print("listening")
    with listener.accept()[0] as peer:
        peer.setsockopt(6, socket.TCP_NODELAY, 1)
        while peer.recv(1) == b"?":
            peer.send(b"!")
        peer.send(b"whole")
    os.read(0, 1)


def fetch(host, folder, writes):
    peer = socket.create_connection((host, PORT))
    while not os.path.lexists(f"{folder}/paired"):
        peer.send(b"?"), peer.recv(1), time.sleep(0.01)
    subprocess.run("true"), peer.send(b".")
    while peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != CLOSE_WAIT:
        time.sleep(0.1)
    writes and peer.send(b"bye"), time.sleep(1)
    os.symlink("yes", f"{folder}/ended")
    while not os.path.lexists(f"{folder}/moved"):
        time.sleep(0.2)
    done = subprocess.run("cat", stdin=peer, capture_output=True, text=True)
    os.symlink(f"{done.stdout} {done.stderr.strip() or 'EOF'}", f"{folder}/read")


def case():
    def told(name):
        until(lambda: os.path.lexists(f"{folder}/{name}"), 200, name)
        return os.readlink(f"{folder}/{name}")

    with tempfile.TemporaryDirectory() as folder:
        server = start(0, serve)
        need(hear(server, 200) == "listening", "the server did not start")
        run_command(*in_vm("vm1"), *APART, *role_command(fetch, address(0), folder, not CONTROL))
        until(lambda: status()["totals"]["shm_bytes"], 200, "rings")
        os.symlink("yes", f"{folder}/paired")
        told("ended")
        lab("migrate", "--criu", "vm1", "host1")
        os.symlink("yes", f"{folder}/moved")
        return verdict("whole EOF", told("read"))


run(case, 2, 2, "--set", "fleet.partition_ms=60000")
