#!/usr/bin/python3
# Status: open
# Needs: debian-kernel
# Fault: If the agent is away just as a restore ends, the container's resets are dropped for 15 minutes, so a peer that writes to one of its closed connections gets no error.
# Harm: delay
# Rank: 50
"""nearwire-runc asks the agent for a fence before a restore, and asks once to have it lifted. The next agent registers
the container, and knows nothing of the fence (A1, B6).

`control` leaves the agent running.
"""

import sys
import threading
import time

from rig.box import CONTROL, run, until
from rig.verdict import Missed
from scenarios.numbered_pair import Pair, main

SERVER = "import socket; l = socket.create_server(('', 7002)); l.accept()[0].close()"
# The kernel keeps a small record of the closed socket, which answers the write with a bare reset.
CLIENT = """import select, socket, time
while (c := socket.socket()).connect_ex(("10.88.0.10", 7002)): time.sleep(0.1)
c.recv(1); time.sleep(1); c.send(b"x"); errors = select.poll(); errors.register(c, 0)
print("an error" if errors.poll(20000) else "nothing in 20 s")"""


def case(host):
    pair = Pair(host).start()
    pair.container("checkpoint", "reader")
    restore = threading.Thread(target=pair.container, args=("restore", "reader"))
    restore.start()
    if not CONTROL:
        while "nearwire-fence" not in run("ip", "-all", "netns", "exec", "nft", "list", "tables", check=False).stdout:
            if not restore.is_alive():
                raise Missed("the restore was over first")
        host.stop_agent()
    restore.join()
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
