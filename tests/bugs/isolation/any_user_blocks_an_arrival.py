#!/usr/bin/python3
# Status: fixed
# Ringless: It checks who may use the agent, and how it files their VMs, which needs no ring.
"""Any unprivileged user keeps its VM's migration from ever ending.

`vm depart` frees the abstract address @nearwire-agent in the VM. A process of the user `nobody` binds it.
`vm arrive` is then refused for as long as that process lives: the migration fails, the VM stays
"migrating", it is registered on no host as present, and the next `lab migrate` hangs.

Control: the user binds another name.
"""

import contextlib
import os
import socket
import subprocess
import time

from rig.roles import CONTROL, NW, hear, run, start, status


def user(name):
    os.setgid(65534), os.setuid(65534)
    s = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    print("ready")
    for _ in range(100_000):
        with contextlib.suppress(OSError):
            s.bind("\0" + name)
            break
        time.sleep(0.0001)
    input()


def main():
    assert hear(start(0, user, "other-name" if CONTROL else "nearwire-agent", plain=True)) == "ready"
    results = []
    for host in ("host1", "host0", "host1"):  # the name is free for a few milliseconds in each
        try:
            results.append(
                subprocess.run(
                    [NW, "lab", "migrate", "vm0", host], stderr=subprocess.STDOUT, timeout=13
                ).returncode
            )
        except subprocess.TimeoutExpired:
            results.append("hangs")
            break
    places = [
        (host["host"], vm["state"])
        for host in (status(0), status(1))
        for vm in host["vms"]
        if vm["name"] == "vm0"
    ]
    print("expected: three migrations exit with [0, 0, 0], and vm0 is [('host1', 'present')]")
    print(f"came: {results}, and vm0 is {places}")
    return int(any(results) or places != [("host1", "present")])


run(main, 2, 1)
