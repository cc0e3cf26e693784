#!/usr/bin/python3
# Status: fixed
"""A writer with bytes in its ring, their reader and the agent's worker are all killed. On TCP the two children go on.
In `control` the reader exits.
"""

import time

from rig.commands import nw
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need

KILLED = "os.fork() and os.kill(os.getpid(), signal.SIGKILL)"


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    nw("lab", "pause", "host0")
    writer("c.send(bytes(100))")
    need_ring_bytes(reader)
    writer(KILLED), writer.p.wait()
    reader("os.fork() and os._exit(0)" if CONTROL else KILLED)
    time.sleep(0.05)
    nw("lab", "kill-agent", "host0"), nw("lab", "resume", "host0")
    reader.tell("c.recv(100, socket.MSG_WAITALL)"), writer("c.send(b'x')")
    print("the reader's child got", came := reader.hear())
    need(came in (100, "ECONNRESET"), "that is a worse bug than this one")
    return came != 100


run(main)
