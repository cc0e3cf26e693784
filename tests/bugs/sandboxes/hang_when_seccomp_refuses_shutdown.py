#!/usr/bin/python3
# Status: fixed
# Ringless: The cure keeps this program on TCP.
"""A container's seccomp profile answers shutdown(2) with an error, and its program never calls it. Under
runc it finishes 2,000 exchanges. Under nearwire-runc the connection moves to rings, and then both ends wait
for ever.

`control` refuses reboot(2) in its place.
"""

import json
from pathlib import Path

from rig.box import CONTROL, PYTHON, NotSetUp, main


ECHO = """
import socket
listener = socket.create_server(("", 7000))
print("listening")
while True:
    peer = listener.accept()[0]
    while data := peer.recv(100):
        peer.sendall(data)
    peer.close()
"""
ASK = """
import socket, time
peer = socket.create_connection(("10.88.0.10", 7000))
for number in range(1, 2001):
    peer.sendall(b"x")
    assert peer.recv(1) == b"x"
    print(number)
    time.sleep(0.001)
"""


def case(host):
    host.use_podman()
    host.start_agent()
    rule = {"names": ["reboot" if CONTROL else "shutdown"], "action": "SCMP_ACT_ERRNO"}
    Path("/run/profile.json").write_text(json.dumps({"defaultAction": "SCMP_ACT_ALLOW", "syscalls": [rule]}))
    host.podman_run("-d", "--name=server", "--ip=10.88.0.10", command=[*PYTHON, ECHO])
    host.await_log("server", "listening")
    counts = []
    for plain in True, False:
        options = ["--rm", "--timeout=25", "--security-opt=seccomp=/run/profile.json"]
        done = host.podman_run(*options, command=[*PYTHON, ASK], plain=plain, check=False)
        counts.append(len(done.stdout.split()))
    print(f"exchanges within 25 s: expected {counts[0]}, as with runc; came {counts[1]}")
    if counts[0] != 2000:
        raise NotSetUp("it does not work under runc")
    return counts[1] == 2000


main(case)
