#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""Ctrl-C ends a checkpoint just after the container's departure. The container runs on, so it must return to rings, and
get an error when its peer crashes.

`control` lets the command end by itself.
"""

import os
import signal
import time

from rig.box import CONTROL, until
from scenarios.numbered_pair import Pair, main


def case(host):
    pair = Pair(host).start()
    with pair.held("checkpoint", "--leave-running", "reader") as command:
        if not CONTROL:
            os.killpg(command.pid, signal.SIGINT)
    time.sleep(3)
    before = pair.noted("read")
    until(lambda: pair.noted("read") != before, "more lines", 60)
    has_rings = until(pair.is_on_rings, "rings", 10, fatal=False)
    print("expected: rings\ncame:    ", has_rings, {vm["name"]: vm["state"] for vm in host.ask("vm", "list")})
    pair.crash_sender()
    end = until(lambda: pair.noted("reader"), "an error", 20, fatal=False)
    print("expected: ConnectionResetError after the sender's crash\ncame:    ", end or "nothing in 20 s")
    return bool(has_rings) and end == "ConnectionResetError"


main(case)
