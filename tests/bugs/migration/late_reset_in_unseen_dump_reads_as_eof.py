#!/usr/bin/python3
# Status: open
# Fault: A connection is reset after a `vm depart` without `--images`, and the agent stands still while CRIU dumps its program. It reads a clean end of file after the restore, as without Nearwire.
# Harm: bytes
# Rank: 70
# Why: CRIU loses the error, and tells nobody when it begins.
# Needs: debian-kernel
"""As dump_confuses_ends_of_connections, but nobody announces the dump. In `control` the agent runs, and notices CRIU."""

import os
import signal
from pathlib import Path

from rig.two_vms import CONTROL
from scenarios.ended_connections import abort_the_last, conclude, dump_and_restore, host

worker = int(Path(f"/proc/{host.agent.pid}/task/{host.agent.pid}/children").read_text().split()[0])
host.nearwire("vm depart b")
abort_the_last()
agent = [] if CONTROL else [host.agent.pid, worker]
for pid in agent:
    os.kill(pid, signal.SIGSTOP)
try:
    dump_and_restore()
finally:
    for pid in reversed(agent):
        os.kill(pid, signal.SIGCONT)
host.nearwire("vm arrive b")
conclude()
