#!/usr/bin/python3
# Status: open
# Fault: A peer on rings is killed with nothing unread. A second holder of the other socket, such as a forked child, finds it reset where TCP has an end of file, so its first write fails.
# Harm: results
# Rank: 45
# Why: A socket resets on close during a run, and only the holder that has the ring can prove the death.
"""A server is killed. Its client forks, and the child writes. On TCP that first write succeeds.

In `control` the server closes the connection first.
"""

import json
import os

from rig.commands import until
from rig.pair import CONTROL, End, connect, outcome, run


def childs_write(c):
    source, sink = os.pipe()
    if os.fork() == 0:
        os.write(sink, json.dumps(outcome(lambda: c.send(b"x"))).encode()), os._exit(0)
    return json.loads(os.read(source, 99))


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    CONTROL and server("c.close()")
    server.kill()
    until(lambda: " 01 " not in open(f"/proc/{client.p.pid}/net/tcp").read(), 20, "the connection's end")
    print("the child's write gives", came := client("childs_write(c)"))
    return came != 1


run(main)
