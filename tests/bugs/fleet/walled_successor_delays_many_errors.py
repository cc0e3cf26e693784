#!/usr/bin/python3
# Open, now and then: the delay depends on the machine's speed.
"""A VM with 15,000 connections crashes, and a VM whose firewall drops stray packets takes its address at once. The
partner's last error comes after more than 2 s.

`control`: there are 100 connections.
"""

from hosts import CONTROL, run, told
from walled_successor import replace_server


def case():
    crashed, end, _ = replace_server(100 if CONTROL else 15000, b"x")
    print("expected: the last error within 2 s; came:", told(end, crashed))
    return bool(end) and end[1] - crashed <= 2


run(case)
