#!/usr/bin/python3
# Open: this test is expected to fail.
"""A hand-back in a VM whose links are all down resets the connection, and loses bytes that had arrived.

A server with 1,000 unread ring bytes sets its links down, and installs a seccomp filter. The control leaves
the links up.
"""

import socket
import subprocess

from roles import run
from sandbox import case, serve_in_sandbox


def restrict():
    return all(
        subprocess.run(["ip", "link", "set", name, "down"]).returncode == 0
        for _, name in socket.if_nameindex()
    )


def server(control):
    serve_in_sandbox(control, restrict)


run(lambda: case(server))
