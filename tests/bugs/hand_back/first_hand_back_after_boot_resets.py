#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""The first hand-back after a boot makes the kernel load a module. If that takes 10 s, the connection is reset.

Here `modprobe` is replaced once the connection is on rings. The new one notes each request, and takes
20 s over it. A server then gives its unread bytes to a program outside Nearwire. The control leaves `modprobe` alone.
"""

import os
from pathlib import Path

from rig.two_vms import B, CONTROL, PYTHON, Host, line, tell, verdict

SERVER = """
import socket, subprocess
listener = socket.create_server(("", 7000))
print("listening")
peer = listener.accept()[0]
while peer.recv(1) == b"x":
    peer.send(b"x")
print("unread")
input()
print(subprocess.run(["/usr/bin/head", "-c7"], stdin=peer, capture_output=True, env={}).stdout)
"""
CLIENT = f"""
import socket, time
peer = socket.create_connection(("{B}", 7000))
def goes_by_ring(data):
    segments = lambda: peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[156:]
    before = segments()
    peer.send(data)
    return segments() == before
in_a_row = 0
while in_a_row < 10:
    in_a_row = in_a_row + 1 if goes_by_ring(b"x") else 0
    peer.recv(1), time.sleep(0.005)
print(goes_by_ring(b".request"))
input()
"""
SLOW = """#!/bin/sh
echo "$*" >>/run/asked
sleep 20
exec /sbin/modprobe "$@"
"""

assert os.path.exists("/session") and not os.path.exists("/sys/module/nft_ct"), "it needs a fresh emulated machine"
host = Host()
assert line(server := host.start("b", *PYTHON, SERVER), 200) == "listening"
assert line(host.start("a", *PYTHON, CLIENT), 200) == "True" and line(server) == "unread"
asked, slow = Path("/run/asked"), Path("/run/modprobe")
asked.touch(), slow.write_text(SLOW), slow.chmod(0o755)
CONTROL or Path("/proc/sys/kernel/modprobe").write_text(str(slow))
tell(server)
came = line(server, 200), asked.read_text()
print(f"expected: the request, and no module asked for\ncame:     {came}")
verdict(came == ("b'request'", ""))
