#!/usr/bin/python3
# Status: fixed
"""A process that has forked writes, and is killed while the agent is frozen. Its peer must read every byte and then the end of
file, even if it looks only after a child could have given up.
"""

import signal
import time

from rig.commands import nw
from rig.pair import End, connect, run
from rig.verdict import Missed, need


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    writer("os.fork() or os._exit(0)\nos.wait()")
    nw("lab", "pause", "host0")
    began = time.monotonic()
    writer("c.send(bytes(100))")
    reader.p.send_signal(signal.SIGSTOP)
    writer.kill()
    if time.monotonic() - began > 0.8:
        raise Missed("the writer had become a quiet one")
    time.sleep(2.5)
    reader.p.send_signal(signal.SIGCONT)
    came = [reader("c.recv(100)"), reader("c.recv(100)")]
    nw("lab", "resume", "host0")
    print("expected: [100, 'EOF']\ncame:    ", came)
    need(came[0] == 100, "that is a worse bug than this one")
    return came[1] != "EOF"


run(main)
