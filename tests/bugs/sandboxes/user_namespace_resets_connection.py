#!/usr/bin/python3
# Status: fixed
"""With the agent up, a sandbox that begins with a new user namespace stalls for 5 s and resets the
connection.

A server with 1,000 unread ring bytes calls unshare(CLONE_NEWUSER), and installs a seccomp filter that
allows everything. It then reads ECONNRESET. An exec of a program outside Nearwire, in place of the filter,
does the same. The control makes no namespace.
"""

from rig.roles import run
from scenarios.sandbox import case, libc, serve_in_sandbox


def restrict():
    return libc.unshare(0x10000000) == 0  # CLONE_NEWUSER


def server(control):
    serve_in_sandbox(control, restrict)


run(lambda: case(server))
