#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""CRIU moves a client with two connections that it has shut down. Each has a zero-copy completion that it has yet to collect.
The server has closed one cleanly and reset the other, and the client must read just that after the move.

`control` collects the completions.
"""

import os
import select
import socket
import struct
import tempfile
import time

from rig.commands import run as run_command, until
from rig.lab import in_vm, lab, status
from rig.pair import outcome
from rig.roles import address, hear, role_command, run, start, verdict
from rig.verdict import CONTROL, need

APART = ["sh", "-c", 'cd /; setsid "$@" </dev/null >/dev/null 2>&1 &', "sh"]
PORT, SO_ZEROCOPY, MSG_ZEROCOPY, CLOSED = 7100, 60, 0x4000000, 7


def serve():
    listener = socket.create_server(("", PORT))
    print("listening")
    for resets in 0, 1:
        with listener.accept()[0] as peer:
            while peer.recv(1):
                peer.send(b"!")
            peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", resets, 0))
    os.read(0, 1)


def fetch(host, folder, collects):
    """CRIU cannot dump a pipe to the script, so this talks by links."""

    def converse():
        peer = socket.create_connection((host, PORT))
        peer.setsockopt(socket.SOL_SOCKET, SO_ZEROCOPY, 1)
        peer.send(b"?", MSG_ZEROCOPY), peer.recv(1)
        events = select.poll()
        events.register(peer, 0), events.poll()
        collects and peer.recvmsg(1, 200, socket.MSG_ERRQUEUE)
        while not os.path.lexists(f"{folder}/paired"):
            peer.send(b"?"), peer.recv(1), time.sleep(0.01)
        peer.shutdown(socket.SHUT_WR)
        while peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != CLOSED:
            time.sleep(0.1)
        return peer

    peers = converse(), converse()
    os.symlink("yes", f"{folder}/ended")
    while not os.path.lexists(f"{folder}/moved"):
        time.sleep(0.2)
    os.symlink(" ".join(str(outcome(lambda: peer.recv(1))) for peer in peers), f"{folder}/read")


def case():
    def told(name):
        until(lambda: os.path.lexists(f"{folder}/{name}"), 200, name)
        return os.readlink(f"{folder}/{name}")

    with tempfile.TemporaryDirectory() as folder:
        server = start(0, serve)
        need(hear(server, 200) == "listening", "the server did not start")
        run_command(*in_vm("vm1"), *APART, *role_command(fetch, address(0), folder, CONTROL))
        until(lambda: status()["totals"]["shm_bytes"], 200, "rings")
        os.symlink("yes", f"{folder}/paired")
        told("ended")
        lab("migrate", "--criu", "vm1", "host1")
        os.symlink("yes", f"{folder}/moved")
        return verdict("EOF ECONNRESET", told("read"))


run(case, 2, 2, "--set", "fleet.partition_ms=60000")
