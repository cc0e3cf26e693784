#!/usr/bin/python3
# Status: open
# Fault: After a departure, a drain or a restart of the agent, memory that holds unread bytes is not counted against the budget.
# Harm: operations
# Rank: 7
# Why: A new worker adopts only the channels that both processes still have.
"""A writer exits with its bytes unread, so its channel's pages stay for the reader. A new worker leaves
them out of the budget, and may grant all of that again.

`control` keeps the worker.
"""

import json
import time

from rig.pair import CONTROL, End, NotSetUp, connect, need_ring_bytes, nw, run


def host_once(condition):
    for _ in range(200):
        if condition(host := json.loads(nw("status", "--json"))["hosts"][0]):
            return host
        time.sleep(0.05)
    raise NotSetUp("the agent did not get there")


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    writer("c.send(bytes(20000))")
    need_ring_bytes(reader)
    writer.kill()
    before = host_once(lambda host: host["processes"] == 1 and host["granted_bytes"] > 0)
    CONTROL or nw("lab", "kill-agent", "host0")
    after = host_once(lambda host: CONTROL or host["worker_pid"] != before["worker_pid"])
    if "nearwire-channel" not in open(f"/proc/{reader.p.pid}/maps").read():
        raise NotSetUp("the reader has let the channel go")
    print("the budget counted", before["granted_bytes"], "bytes, and then", after["granted_bytes"])
    return after["granted_bytes"] == 0


run(main)
