#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""CRIU moves a client with four connections. Three were reset before the dump, and must say so: one that is older than a command
of the client's, one that it has shut down, and a plain one. The server closes the fourth cleanly after the move. The client writes
to it, and must then read the end of the file.
"""

import os
import select
import socket
import struct
import subprocess
import tempfile
import time

from rig.commands import run as run_command, until
from rig.lab import in_vm, lab, status
from rig.pair import outcome
from rig.roles import address, hear, role_command, run, start, tell, verdict
from rig.verdict import need

APART = ["sh", "-c", 'cd /; setsid "$@" </dev/null >/dev/null 2>&1 &', "sh"]
PORT = 7100


def serve():
    listener = socket.create_server(("", PORT))
    print("listening")
    peers = []
    for _ in range(4):
        peers.append(listener.accept()[0])
        while peers[-1].recv(1) == b"?":
            peers[-1].send(b"!")
    *aborted, closed = peers
    for peer in aborted:
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        peer.close()
    os.read(0, 1)
    closed.close()
    os.read(0, 1)


def fetch(host, folder):
    """CRIU cannot dump a pipe to the script, so this talks by links."""

    def dial():
        peer = socket.create_connection((host, PORT))
        while not os.path.lexists(f"{folder}/paired"):
            peer.send(b"?"), peer.recv(1), time.sleep(0.01)
        peer.send(b".")
        return peer

    def await_event(peer, event=0):
        events = select.poll()
        events.register(peer, event)
        events.poll()

    older = dial()
    subprocess.run("true")
    (shut := dial()).shutdown(socket.SHUT_WR)
    plain, closed = dial(), dial()
    for peer in older, shut, plain:
        await_event(peer)
    os.symlink("yes", f"{folder}/reset")
    while not os.path.lexists(f"{folder}/moved"):
        time.sleep(0.2)
    await_event(closed, select.POLLRDHUP)
    closed.send(b"?")
    await_event(closed)
    os.symlink(" ".join(str(outcome(lambda: peer.recv(1))) for peer in (older, shut, plain, closed)), f"{folder}/read")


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
        told("reset")
        lab("migrate", "--criu", "vm1", "host1")
        os.symlink("yes", f"{folder}/moved")
        tell(server)
        return verdict("ECONNRESET ECONNRESET ECONNRESET EOF", told("read"))


run(case, 2, 2, "--set", "fleet.partition_ms=60000")
