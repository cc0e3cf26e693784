#!/usr/bin/python3
# Status: open
# Needs: debian-kernel
# Fault: After Ctrl-C on `podman container checkpoint`, a container that runs on stays departed. It gets no rings, and no error when a peer crashes.
# Harm: delay
# Rank: 30
"""docs/migration.md: if the checkpoint fails or has `--leave-running`, "the container runs on, and returns to rings".
nearwire-runc catches no signal, so nobody calls the departure off, and the agent goes on sparing the container's
connections from every crash (B3, B4).

`control` lets the command end by itself.
"""

import glob
import os
import signal
import time

from rig.box import CONTROL, Process, run, until
from rig.verdict import Missed
from scenarios.numbered_pair import Pair, main

PREPARED = "/var/lib/containers/storage/*-containers/*/userdata/checkpoint/nearwire.json"


def case(host):
    pair = Pair(host).start()
    command = Process("podman", "container", "checkpoint", "--tcp-established", "--leave-running", "reader")
    while not glob.glob(PREPARED) and command.poll() is None:
        time.sleep(0.001)
    if not CONTROL:
        os.killpg(command.pid, signal.SIGINT)
    command.wait(300)
    time.sleep(3)
    before = pair.noted("read")
    if not until(lambda: pair.noted("read") != before, "more lines", 60, fatal=False):
        raise Missed("CRIU had begun, and has left the container locked")
    has_rings = until(pair.is_on_rings, "rings", 10, fatal=False)
    print("expected: rings\ncame:    ", has_rings, {vm["name"]: vm["state"] for vm in host.ask("vm", "list")})
    pid = run("podman", "inspect", "--format={{.State.Pid}}", "sender").stdout.strip()
    run("nsenter", "--net", f"--target={pid}", "ip", "link", "set", "eth0", "down")  # so that no FIN gets out
    run("podman", "rm", "--force", "--time=0", "sender")
    end = until(lambda: pair.noted("reader"), "an error", 20, fatal=False)
    print("expected: ConnectionResetError after the sender's crash\ncame:    ", end or "nothing in 20 s")
    return bool(has_rings) and end == "ConnectionResetError"


main(case)
