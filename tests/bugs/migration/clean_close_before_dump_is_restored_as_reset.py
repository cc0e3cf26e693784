#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A server sends its whole answer and closes cleanly. The client writes once more, which draws a reset, and CRIU then moves it. It must
read the answer and the end of the file, as it does with no move, and on plain TCP with one. It reads ECONNRESET.

In `control` the move is a live one. With `plain` the client runs outside Nearwire.
"""

import os
import select
import socket
import tempfile
import time

from rig.commands import run as run_command, until
from rig.lab import in_vm, lab, status
from rig.pair import outcome
from rig.roles import address, hear, role_command, run, start, verdict
from rig.verdict import CONTROL, PLAIN, need

APART = ["sh", "-c", 'cd /; setsid "$@" </dev/null >/dev/null 2>&1 &', "sh"]
PORT = 7100


def serve():
    listener = socket.create_server(("", PORT))
    print("listening")
    peer = listener.accept()[0]
    while peer.recv(1) == b"?":
        peer.send(b"!")
    peer.send(b"whole")
    peer.close()
    os.read(0, 1)


def fetch(host, folder):
    peer = socket.create_connection((host, PORT))
    while not os.path.lexists(f"{folder}/paired"):
        peer.send(b"?"), peer.recv(1), time.sleep(0.01)
    peer.send(b".")
    ended = select.poll()
    ended.register(peer, select.POLLRDHUP), ended.poll()
    peer.send(b"?")
    os.symlink(str(os.getpid()), f"{folder}/idle")
    while not os.path.lexists(f"{folder}/moved"):
        time.sleep(0.2)
    os.symlink(" ".join(str(outcome(lambda: peer.recv(9))) for _ in range(2)), f"{folder}/read")


def case():
    def told(name):
        until(lambda: os.path.lexists(f"{folder}/{name}"), 200, name)
        return os.readlink(f"{folder}/{name}")

    with tempfile.TemporaryDirectory() as folder:
        server = start(0, serve)
        need(hear(server, 200) == "listening", "the server did not start")
        run_command(*in_vm("vm1", PLAIN), *APART, *role_command(fetch, address(0), folder))
        until(lambda: PLAIN or status()["totals"]["shm_bytes"], 200, "rings")
        os.symlink("yes", f"{folder}/paired")
        client = told("idle")
        until(lambda: f":{PORT:04X} " not in open(f"/proc/{client}/net/tcp").read(), 100, "the resets")
        time.sleep(2)
        lab("migrate", *["--criu"] * (not CONTROL), "vm1", "host1")
        os.symlink("yes", f"{folder}/moved")
        return verdict("5 EOF", told("read"))


run(case, 2, 2, "--set", "fleet.partition_ms=60000")
