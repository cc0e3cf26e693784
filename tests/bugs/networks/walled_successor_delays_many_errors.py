#!/usr/bin/python3
# Status: open
# Fault: With 15,000 connections to a dead VM whose address has a new owner with a firewall, the last error takes up to 1.9 s, and a slower machine may miss the 2 s.
# Harm: delay
# Rank: 80
# Why: The delay depends on the machine's speed.
# Tries: 0
"""A VM with 15,000 connections crashes, and a VM whose firewall drops stray packets takes its address at once. The
partner's last error comes after more than 2 s.

`control`: there are 100 connections.
"""

from rig.hosts import CONTROL, run, told
from scenarios.walled_successor import replace_server


def case():
    crashed, end, _ = replace_server(100 if CONTROL else 15000, b"x")
    print("expected: the last error within 2 s; came:", told(end, crashed))
    return bool(end) and end[1] - crashed <= 2


run(case)
