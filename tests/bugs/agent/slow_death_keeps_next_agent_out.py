#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""A killed agent holds its folder's lock until its descriptors are closed. If that takes over a second, the next agent
refuses to start. The script holds the lock in its place.

`control` lets go at once.
"""

import fcntl
import os

from rig.namespaces import CONTROL, main, until


def case(rig):
    host = rig.host()
    host.state.mkdir()
    lock = os.open(host.state, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    host.launch()
    CONTROL or until(host.agent.process.poll, 3)
    os.close(lock)
    until(lambda: host.events("agent_ready") or host.agent.process.poll(), 60, "the agent's start or end")
    return bool(host.events("agent_ready"))


main(case)
