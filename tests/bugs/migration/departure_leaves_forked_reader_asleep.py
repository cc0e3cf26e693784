#!/usr/bin/python3
# Status: fixed
"""A client's parent writes, and its child reads. The child sleeps in `poll` while their VM departs and arrives. The parent
then writes enough to come back to rings, if it took itself for the only user. The agent is paused and the server answers.
The child must get that answer without the agent.

In `control` the VM does not depart.
"""

import os
import select
from pathlib import Path

from rig.commands import nw, until
from rig.lab import LAB
from rig.pair import CONTROL, End, connect, run

ROUNDS = 3000


def start_reader(c):
    """The child echoes each `x`, and passes any other byte on through a pipe."""
    source, sink = os.pipe()
    if child := os.fork():
        return child, source
    poller = select.poll()
    poller.register(c, select.POLLIN)
    while poller.poll() and (came := c.recv(1)):
        c.send(came) if came == b"x" else os.write(sink, came)
    os._exit(0)


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    child, source = client("start_reader(c)")
    server(f"for _ in range({ROUNDS}): c.send(b'x'); c.recv(1)\n0")
    until(lambda: Path(f"/proc/{child}/stat").read_text().split()[2] == "S", 20, "the child's sleep")
    for step in () if CONTROL else ("depart", "arrive"):
        nw("vm", step, "vm0", "--state-dir", f"/run/nearwire/labs/{LAB}/hosts/host0")
    server.tell(f"for _ in range({ROUNDS}): c.recv(1)\n0")
    client(f"for _ in range({ROUNDS}): c.send(b'y'); time.sleep(.0001)\n0"), server.hear()
    nw("lab", "pause", "host0")
    server("c.send(b'!')")
    has_come = client(f"select.select([{source}], [], [], 10)[0]") != []
    nw("lab", "resume", "host0")
    print("the answer came", "at once" if has_come else "only with the agent")
    return not has_come


run(main)
