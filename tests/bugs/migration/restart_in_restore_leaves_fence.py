#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""nearwire-runc asks the agent for a fence before a restore, and the agent is away as the restore ends. The next agent
must lift the fence (A1, B6).

`control` leaves the agent running.
"""

import sys
import threading
import time

from rig.box import CONTROL, run, until
from rig.verdict import need
from scenarios.numbered_pair import Pair, main

SERVER = "import socket; l = socket.create_server(('', 7002)); l.accept()[0].close()"
# The kernel keeps a small record of the closed socket, which answers the write with a bare reset.
CLIENT = """import select, socket, time
while (c := socket.socket()).connect_ex(("10.88.0.10", 7002)): time.sleep(0.1)
c.recv(1); time.sleep(1); c.send(b"x"); errors = select.poll(); errors.register(c, 0)
print("an error" if errors.poll(20000) else "nothing in 20 s")"""


def has_fence():
    return "nearwire-fence" in run("ip", "-all", "netns", "exec", "nft", "list", "tables", check=False).stdout


def case(host):
    pair = Pair(host).start()
    pair.container("checkpoint", "reader")
    with pair.held("restore", "reader") as command:
        until(has_fence, "the fence", 100)
        if not CONTROL:
            host.stop_agent()
    need(command.poll() == 0, command.output())
    if not CONTROL:
        host.start_agent()
    until(lambda: "reader" in host.vms(), "the registration", 60)
    time.sleep(65)  # The early fence lapses after a minute.
    pid = run("podman", "inspect", "--format={{.State.Pid}}", "reader").stdout.strip()
    inside = ["nsenter", "--net", f"--target={pid}"]
    print(run(*inside, "nft", "list", "tables").stdout, end="")
    threading.Thread(target=run, args=(*inside, sys.executable, "-c", SERVER)).start()
    said = run(sys.executable, "-c", CLIENT, timeout=120).stdout.strip()
    print("expected: an error after a write to a closed connection\ncame:    ", said)
    return said == "an error"


main(case)
