#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""CRIU moves a client with two connections, which is idle afterwards. One connection is older than a command that it has run, and it
has shut the other down. The server aborts both in the middle of its answers. Some seconds later CRIU moves the client again, and it
reads. It must get ECONNRESET, and gets a clean end of file.

`control` leaves the first migration out. With `crash` the server's VM crashes in place of the abort.
"""

import os
import socket
import struct
import subprocess
import sys
import tempfile
import time

from rig.commands import run as run_command, until
from rig.lab import in_vm, lab, status
from rig.pair import outcome
from rig.roles import address, hear, role_command, run, start, tell, verdict
from rig.verdict import CONTROL, need

APART = ["sh", "-c", 'cd /; setsid "$@" </dev/null >/dev/null 2>&1 &', "sh"]
PORT = 7100


def serve():
    listener = socket.create_server(("", PORT))
    print("listening")
    peers = []
    for _ in range(2):
        peers.append(listener.accept()[0])
        while peers[-1].recv(1) == b"?":
            peers[-1].send(b"!")
        peers[-1].send(b"half")
    os.read(0, 1)
    for peer in peers:
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        peer.close()
    os.read(0, 1)


def fetch(host, folder):
    def dial():
        peer = socket.create_connection((host, PORT))
        while not os.path.lexists(f"{folder}/paired"):
            peer.send(b"?"), peer.recv(1), time.sleep(0.01)
        peer.send(b"."), peer.recv(4)
        return peer

    older = dial()
    subprocess.run("true")
    (shut := dial()).shutdown(socket.SHUT_WR)
    os.symlink(str(os.getpid()), f"{folder}/idle")
    while not os.path.lexists(f"{folder}/moved"):
        time.sleep(0.2)
    os.symlink(" ".join(str(outcome(lambda: peer.recv(1))) for peer in (older, shut)), f"{folder}/read")


def case():
    def told(name):
        until(lambda: os.path.lexists(f"{folder}/{name}"), 200, name)
        return os.readlink(f"{folder}/{name}")

    with tempfile.TemporaryDirectory() as folder:
        server = start(0, serve)
        need(hear(server, 200) == "listening", "the server did not start")
        run_command(*in_vm("vm1"), *APART, *role_command(fetch, address(0), folder))
        until(lambda: status()["totals"]["shm_bytes"], 200, "rings")
        os.symlink("yes", f"{folder}/paired")
        client = told("idle")
        if not CONTROL:
            lab("migrate", "--criu", "vm1", "host1")
        time.sleep(2)
        lab("crash", "vm0") if "crash" in sys.argv else tell(server)
        until(lambda: f":{PORT:04X} " not in open(f"/proc/{client}/net/tcp").read(), 100, "the resets")
        time.sleep(2)
        lab("migrate", "--criu", "vm1", "host1" if CONTROL else "host0")
        os.symlink("yes", f"{folder}/moved")
        return verdict("ECONNRESET ECONNRESET", told("read"))


run(case, 2, 2, "--set", "fleet.partition_ms=60000")
