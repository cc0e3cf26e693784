#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""The agent is away as a checkpoint with `--leave-running` ends. The container must return to rings, and its crash must
give its partner an error.

In `control` the agent restarts after the checkpoint.
"""

from rig.box import CONTROL, until
from rig.verdict import need
from scenarios.numbered_pair import Pair, main


def case(host):
    pair = Pair(host).start()
    with pair.held("checkpoint", "--leave-running", "sender") as command:
        if not CONTROL:
            host.stop_agent()
    need(command.poll() == 0, command.output())
    if CONTROL:
        host.stop_agent()
    host.start_agent()
    has_rings = until(pair.is_on_rings, "rings", 20, fatal=False)
    print("expected: rings\ncame:    ", has_rings, {vm["name"]: vm["state"] for vm in host.ask("vm", "list")})
    pair.crash_sender()
    end = until(lambda: pair.noted("reader"), "an error", 20, fatal=False)
    print("expected: ConnectionResetError after the sender's crash\ncame:    ", end or "nothing in 20 s")
    return bool(has_rings) and end == "ConnectionResetError"


main(case)
