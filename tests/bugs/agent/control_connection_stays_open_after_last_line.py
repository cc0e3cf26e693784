#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""A client sends a request with no newline, and shuts down for writing. The agent answers, but closes the connection only at
its idle limit of 60 s.

`control` sends the newline.
"""

import socket

from rig.namespaces import CONTROL, main

REQUEST = b'{"version": 1, "command": "drain"}'


def case(rig):
    host = rig.host().start()
    for _ in range(20):
        with socket.socket(socket.AF_UNIX) as agent:
            agent.connect(f"{host.state}/control.sock")
            agent.settimeout(30)
            agent.sendall(REQUEST + b"\n" + REQUEST + b"\n" * CONTROL)
            agent.shutdown(socket.SHUT_WR)
            try:
                if agent.makefile().read().count("result") != 2:
                    return False
            except TimeoutError:
                return False
    return True


main(case)
