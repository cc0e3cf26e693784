#!/usr/bin/python3
# Status: fixed
"""With the agent up, a sandbox that lowers RLIMIT_NOFILE before its seccomp filter resets the connection.

A server with 1,000 unread ring bytes sets RLIMIT_NOFILE to 1, so that it can open nothing more, and
installs a filter that allows everything. It stalls for 5 s and then reads ECONNRESET. The control leaves
the limit alone.
"""

import resource

from rig.roles import run
from scenarios.sandbox import case, serve_in_sandbox


def restrict():
    resource.setrlimit(resource.RLIMIT_NOFILE, (1, 1))
    return True


def server(control):
    serve_in_sandbox(control, restrict)


run(lambda: case(server))
