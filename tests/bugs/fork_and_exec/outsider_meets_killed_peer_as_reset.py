#!/usr/bin/python3
# Status: open
# Fault: A peer on rings is killed with nothing unread. A program outside Nearwire that is then given the other socket finds it closed where TCP has an end of file, so its first write fails.
# Harm: results
# Rank: 75
# Why: A socket resets on close during a run, and no call puts the kernel's other socket back as after a FIN.
"""A server is killed, and its client starts a program outside Nearwire that writes. On TCP that first write succeeds.

In `control` the server closes the connection first.
"""

import subprocess
import sys

from rig.commands import until
from rig.pair import CONTROL, End, connect, run


def outsiders_status(c):
    return subprocess.run([sys.executable, "-c", "import os; os.write(1, b'x')"], stdout=c, env={}).returncode


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    CONTROL and server("c.close()")
    server.kill()
    until(lambda: " 01 " not in open(f"/proc/{client.p.pid}/net/tcp").read(), 20, "the connection's end")
    print("the program's status is", came := client("outsiders_status(c)"))
    return came != 0


run(main)
