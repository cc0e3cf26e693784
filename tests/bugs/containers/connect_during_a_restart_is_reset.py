#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
# Needs: quiet, links
"""A server's container is stopped and started again, which takes two seconds. A client dials in the gap,
half a second after the stop. Under runc its SYN is repeated and it connects. Under nearwire-runc its
`connect` fails with ECONNABORTED or ECONNRESET, although it never called the container that ended. This
needs Linux 6.5 or later.

`control` sets net.ipv4.tcp_syn_linear_timeouts=0 in the client's container.
"""

import os
import time

from rig.box import CONTROL, PYTHON, NotSetUp, main, run
from rig.verdict import Missed


SERVER = """
import socket, time
listener = socket.create_server(("", 7000))
print("listening")
time.sleep(100)
"""
CLIENT = """
import os, socket, time
socket.create_connection(("10.88.0.10", 7000)).close()
print("ready")
while not os.path.exists("/shared/go"):
    time.sleep(0.01)
began = time.monotonic()
try:
    socket.create_connection(("10.88.0.10", 7000))
    print("result: connected", end="")
except OSError as error:
    print("result:", error, end="")
print(f" after {time.monotonic() - began:.1f} s")
"""


def trial(host, plain):
    (host.shared / "go").unlink(missing_ok=True)
    fixed = ["--ip=10.88.0.10", "--mac-address=02:00:00:00:00:10"]
    host.podman_run("-d", "--name=server", *fixed, command=[*PYTHON, SERVER], plain=plain)
    host.await_log("server", "listening")
    doubling = ["--sysctl=net.ipv4.tcp_syn_linear_timeouts=0"] * CONTROL
    host.podman_run("-d", "--name=client", *doubling, command=[*PYTHON, CLIENT], plain=plain)
    host.await_log("client", "ready")
    run("podman", "stop", "--time=0", "server")
    time.sleep(0.3)
    (host.shared / "go").touch()
    time.sleep(1.25)
    run("podman", "start", "server")
    host.await_log("client", " after ")
    result = host.logs("client").splitlines()[-1]
    run("podman", "rm", "--force", "--time=0", "--all")
    return result


def case(host):
    if not os.path.exists("/proc/sys/net/ipv4/tcp_syn_linear_timeouts"):
        raise NotSetUp("this needs Linux 6.5 or later")
    host.use_podman()
    host.start_agent()
    for _ in range(3):  # a SYN may meet the new container before it listens
        expected, came = trial(host, True), trial(host, False)
        print(f"expected, as with runc:   {expected}\ncame, with nearwire-runc: {came}")
        if "connected" in expected and "refused" not in came:
            return "connected" in came
    raise Missed("the machine is too slow")


main(case)
