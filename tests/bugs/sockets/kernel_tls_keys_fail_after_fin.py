#!/usr/bin/python3
# Status: open
# Fault: Setting kernel TLS keys after reading the end of the stream gives `ENOPROTOOPT`.
# Harm: results
# Rank: 48
# Why: The kernel attaches the layer only to an established socket, and cannot hand bytes back once it is attached.
# Needs: debian-kernel
"""A program attaches kernel TLS, and sets its keys after the peer's FIN has arrived. That gives ENOPROTOOPT.

Control: the program is outside Nearwire.
"""

import subprocess

from rig.two_vms import CONTROL, NEARWIRE, PYTHON, sh, verdict

PROGRAM = """import socket, struct
server = socket.create_server(("127.0.0.1", 0)); peer = socket.create_connection(server.getsockname()); c = server.accept()[0]
c.setsockopt(socket.IPPROTO_TCP, 31, b"tls")
peer.shutdown(socket.SHUT_WR); c.recv(1)
try: print(c.setsockopt(282, 1, struct.pack("HH", 0x0303, 51) + bytes(36)) or "keys set")
except OSError as error: print(error)"""
sh("modprobe tls")
came = subprocess.check_output([NEARWIRE, "run", "--"] * (not CONTROL) + [*PYTHON, PROGRAM], text=True).strip()
print("expected: keys set\ncame:    ", came)
verdict(came == "keys set")
