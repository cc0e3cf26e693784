#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A server aborts its answer, and CRIU moves the client. The client passes the socket to a worker and closes its own copy.
CRIU moves both again. The worker must read the half answer and ECONNRESET, and reads a clean end of file.

`control` leaves out the second move.
"""

import os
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
PORT, CLOSED = 7100, 7


def serve():
    listener = socket.create_server(("", PORT))
    print("listening")
    with listener.accept()[0] as peer:
        peer.setsockopt(6, socket.TCP_NODELAY, 1)
        while peer.recv(1) == b"?":
            peer.send(b"!")
        peer.send(b"half"), time.sleep(1)
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    os.read(0, 1)


def fetch(host, folder):
    def await_move(name):
        os.symlink("yes", f"{folder}/{name}")
        while not os.path.lexists(f"{folder}/{name}-moved"):
            time.sleep(0.2)

    def work():
        peer = socket.socket(fileno=socket.recv_fds(workers_end, 1, 1)[1][0])
        workers_end.recv(1)
        await_move("second")
        count = 0
        while isinstance(came := outcome(lambda: peer.recv(99)), int):
            count += came
        os.symlink(f"{count} bytes and {came}", f"{folder}/read")

    clients_end, workers_end = socket.socketpair()
    if os.fork() == 0:
        return work()
    peer = socket.create_connection((host, PORT))
    while not os.path.lexists(f"{folder}/paired"):
        peer.send(b"?"), peer.recv(1), time.sleep(0.01)
    peer.send(b".")
    while peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != CLOSED:
        time.sleep(0.1)
    await_move("first")
    socket.send_fds(clients_end, [b"x"], [peer.fileno()])
    peer.close()
    clients_end.send(b".")
    os.wait()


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
        for name, host in ("first", "host1"), ("second", "host0"):
            told(name), time.sleep(2)
            if name == "first" or not CONTROL:
                lab("migrate", "--criu", "vm1", host)
            os.symlink("yes", f"{folder}/{name}-moved")
        return verdict("4 bytes and ECONNRESET", told("read"))


run(case, 2, 2, "--set", "fleet.partition_ms=60000")
