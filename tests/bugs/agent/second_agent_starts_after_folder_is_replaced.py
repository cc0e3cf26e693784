#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""A running agent's state folder is replaced. A second agent then starts there, and takes the first one's commands.

`control` leaves the folder alone.
"""

from rig.namespaces import CONTROL, main, until


def case(rig):
    host = rig.host().start()
    if not CONTROL:
        host.state.rename(rig.folder / "old")
        until(lambda: host.events("state_folder_emptied"), 60, "its new socket")
    host.launch()
    until(lambda: host.events("agent_ready") or host.agent.process.poll(), 60, "the second agent's start or end")
    return not host.events("agent_ready")


main(case)
