#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A VM with 4,000 connections that have carried no byte crashes. A VM whose firewall drops stray packets takes its
address at once. That one's agent is asked about each connection, and starts a thread for each question, which makes the
last error up to twice as late. The verdict rests on the number of threads, since the time depends on the machine.

`control`: each connection has carried a byte.
"""

from rig.hosts import CONTROL, run, told
from scenarios.walled_successor import replace_server

COUNT = 4000


def case():
    crashed, end, threads = replace_server(COUNT, b"x" if CONTROL else b"")
    print(f"expected: an error on each connection, and fewer than {COUNT} new threads")
    print(f"came:     {told(end, crashed)}, and {threads} new threads")
    return bool(end) and threads < COUNT


run(case)
