#!/usr/bin/python3
# Status: fixed
# Ringless: A socket with kernel TLS stays on TCP.
# Needs: debian-kernel
"""Kernel TLS that a program has attached is not there when it passes the socket to a program outside
Nearwire.

Control: the sender is outside Nearwire too.
"""

import socket
import struct
import subprocess

from rig.two_vms import CONTROL, NEARWIRE, PYTHON, sh, verdict

SENDER = """import socket, sys
server = socket.create_server(("127.0.0.1", 0)); peer = socket.create_connection(server.getsockname()); c = server.accept()[0]
c.setsockopt(socket.IPPROTO_TCP, 31, b"tls")
carrier = socket.socket(fileno=0); socket.send_fds(carrier, [b"x"], [c.fileno()])
carrier.recv(1)"""
sh("modprobe tls")
KEYS = struct.pack("HH", 0x0303, 51) + bytes(8 + 16 + 4 + 8)  # TLS 1.2, AES-GCM-128
came = []
for _ in range(3):
    ours, theirs = socket.socketpair()
    sender = subprocess.Popen(
        [NEARWIRE, "run", "--"] * (not CONTROL) + [*PYTHON, SENDER], stdin=theirs, stdout=theirs
    )
    taken = socket.socket(fileno=socket.recv_fds(ours, 1, 1)[1][0])
    layer = taken.getsockopt(socket.IPPROTO_TCP, 31, 16).rstrip(b"\0")
    try:
        came.append((layer, taken.setsockopt(282, 1, KEYS) or "keys set"))
    except OSError as error:
        came.append((layer, str(error)))
    sender.kill(), sender.wait()
print("expected: 3 times", (b"tls", "keys set"), "\ncame:    ", *came)
verdict(came == [(b"tls", "keys set")] * 3)
