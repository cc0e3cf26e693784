#!/usr/bin/python3
# Status: fixed
# Ringless: The cure keeps this program on TCP.
"""NEARWIRE_SECCOMP_TRIAL=no is promised to forbid the trial of a filter. Under the wrapper the container's
own value is replaced with "yes", the trial is made, and the program uses rings. So the documented way out
does not help with a profile that Nearwire misjudges.

`control` sets the variable after the launcher, with env(1).
"""

from rig.box import CONTROL, PYTHON, main
from scenarios.traffic import ECHO_ONE


ASK = """
import os, socket, time
peer = socket.create_connection(("10.88.0.10", 7000))
for _ in range(500):
    peer.sendall(b"x"); peer.recv(1); time.sleep(0.001)
print("done with", os.environ["NEARWIRE_SECCOMP_TRIAL"])
time.sleep(100)
"""


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run("-d", "--name=server", "--ip=10.88.0.10", command=[*PYTHON, ECHO_ONE])
    host.await_log("server", "listening")
    first = ["env", "NEARWIRE_SECCOMP_TRIAL=no"] * CONTROL
    host.podman_run("-d", "--name=client", "--env=NEARWIRE_SECCOMP_TRIAL=no", command=[*first, *PYTHON, ASK])
    host.await_log("client", "done")
    count = host.ring_bytes("client")
    print(
        f"expected: done with no, 0 bytes on rings\ncame:     {host.logs('client').strip()}, {count} bytes on rings"
    )
    return count == 0


main(case)
