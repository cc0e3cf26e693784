#!/usr/bin/python3
# Status: open
# Fault: In a VM whose links are all down, a process that enters a sandbox with unread ring bytes cannot read them while the links stay down.
# Harm: delay
# Rank: 63
# Why: Recalled bytes travel by the network.
"""A recall travels by the network, so in a VM whose links are all down the bytes that had arrived by ring do not come.

A server with 1,000 unread ring bytes sets its links down, and installs a seccomp filter. The control leaves
the links up.
"""

import socket
import subprocess

from rig.roles import run
from scenarios.sandbox import case, serve_in_sandbox


def restrict():
    return all(
        subprocess.run(["ip", "link", "set", name, "down"]).returncode == 0
        for _, name in socket.if_nameindex()
    )


def server(control):
    serve_in_sandbox(control, restrict)


run(lambda: case(server))
