#!/usr/bin/python3
# Status: fixed
# Ringless: The cure keeps this program on TCP.
"""A container's seccomp profile answers sendto(2) with an error, and its program only ever calls read and
write. Under runc it works. Under nearwire-runc a large write fails with EPERM, though the connection is on
TCP. In the same way `poll` gives EPERM under a profile that refuses only ppoll.

`control` refuses reboot(2) in its place.
"""

import json
from pathlib import Path

from rig.box import CONTROL, PYTHON, NotSetUp, main


SERVER = """
import socket, time
listener = socket.create_server(("", 7000))
print("listening")
while True:
    peer = listener.accept()[0]
    while data := peer.recv(65536):
        peer.sendall(b"k" if len(data) == 1 else b"")
    peer.close()
"""
CLIENT = """
import os, socket, time
peer = socket.create_connection(("10.88.0.10", 7000))
try:
    for _ in range(300):
        os.write(peer.fileno(), b"x"); os.read(peer.fileno(), 1); time.sleep(0.001)
    print("wrote", sum(os.write(peer.fileno(), bytes(3 << 20)) for _ in range(3)), "bytes")
except OSError as error:
    print(error)
"""


def case(host):
    host.use_podman()
    host.start_agent()
    rule = {"names": ["reboot" if CONTROL else "sendto"], "action": "SCMP_ACT_ERRNO"}
    Path("/run/profile.json").write_text(json.dumps({"defaultAction": "SCMP_ACT_ALLOW", "syscalls": [rule]}))
    host.podman_run("-d", "--name=server", "--ip=10.88.0.10", command=[*PYTHON, SERVER])
    host.await_log("server", "listening")
    options = ["--rm", "--timeout=20", "--security-opt=seccomp=/run/profile.json"]
    runs = [
        host.podman_run(*options, command=[*PYTHON, CLIENT], plain=plain, check=False)
        for plain in (True, False)
    ]
    expected, came = [done.stdout.strip() for done in runs]
    print(f"expected, as with runc:   {expected}\ncame, with nearwire-runc: {came}")
    if not expected.startswith("wrote"):
        raise NotSetUp("it does not work under runc")
    return came == expected


main(case)
