#!/usr/bin/python3
# Status: fixed
# Ringless: Its reader is outside Nearwire.
"""A server, which is its VM's --pid, exits cleanly with 200 kB left for a reader outside Nearwire that has stalled. The VM has a
macvlan link, so its own host cannot ping it. The host takes it for crashed, and its reset cuts the stream.

`control`: the reader has not stalled.
"""

import time

from rig.hosts import CONTROL, run
from scenarios.macvlan_server import Download

COUNT_RESETS = "table ip f { chain i { type filter hook input priority 0; tcp flags & rst != 0 counter; }; }"


def case():
    download = Download()
    download.reader.sh(f"nft '{COUNT_RESETS}'")
    download.send()
    if CONTROL:
        download.read()
    time.sleep(7.5)  # the kernel's probes of the closed window are then over 6 s apart, and ARP is at rest
    download.end_server()
    time.sleep(2.5)
    counter = download.reader.sh("nft list table ip f")
    print("expected: no reset; came:", counter)
    if not CONTROL:
        download.read()
    return download.is_whole() and "packets 0 " in counter


run(case)
