#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""Before Linux 6.9, a listing that waits for one socket's lock holds a lock of the whole machine's. Here a program
outside any VM sends from a page that never comes, and `ss` lists its socket. Two VMs' new connection then stays on TCP.

`control` does not run `ss`.
"""

import subprocess
import time

from rig.two_vms import B, CONTROL, PYTHON, Host, line, sh, verdict, within
from held_lock import STUCK

ECHO = """
import socket
listener = socket.create_server(("", 7000))
print("listening")
peer = listener.accept()[0]
while data := peer.recv(100):
    peer.send(data)
"""
ASK = f"""
import socket
peer = socket.create_connection(("{B}", 7000))
while True:
    peer.send(b"hello")
    assert peer.recv(5) == b"hello"
"""

host = Host()
sh("ip link set lo up; ss -t")
stuck = subprocess.Popen([*PYTHON, STUCK], stdout=subprocess.PIPE)
assert line(stuck) == "stuck"
if not CONTROL:
    listing = subprocess.Popen(["ss", "-ti"], stdout=subprocess.DEVNULL)
    assert within(30, lambda: "lock_sock" in open(f"/proc/{listing.pid}/wchan").read())
assert line(host.start("b", *PYTHON, ECHO)) == "listening"
client = host.start("a", *PYTHON, ASK)
on_rings = within(30, lambda: time.sleep(1) or host.ring_bytes())
is_well = client.poll() is None and (CONTROL or listing.poll() is None)
stuck.kill()
print(f"expected: bytes on rings\ncame:     {on_rings}")
verdict(on_rings > 0 and is_well)
