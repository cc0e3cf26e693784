#!/usr/bin/python3
# Status: fixed
# Ringless: Its reader is outside Nearwire.
"""A server on a macvlan link, which is its VM's --pid, exits cleanly with 200 kB left. Its reader is outside Nearwire, and
is cut off for 1.6 s from just before that. The host takes the server for crashed, and its reset cuts the stream.

`control`: the cut lasts 0.3 s.
"""

import time

from rig.hosts import CONTROL, run
from scenarios.macvlan_server import Download


def case():
    download = Download()
    download.reader.plug(False)
    download.send(), download.end_server()
    time.sleep(0.3 if CONTROL else 1.6)
    download.reader.plug(True)
    download.read()
    return download.is_whole()


run(case)
