#!/usr/bin/python3
# Status: fixed
"""A channel is sealed with bytes unread, so its pages stay for the reader. The budget must count them until the
reader has read: after the writer's death and a new worker, after the writer's departure, and after a drain.

`control` keeps the worker.
"""

import json
import os
import time

from rig.pair import CONTROL, End, NotSetUp, connect, need_ring_bytes, nw, run

UNREAD = 20000


def host_once(condition):
    for _ in range(1200):
        if condition(host := json.loads(nw("status", "--json"))["hosts"][0]):
            return host
        time.sleep(0.05)
    raise NotSetUp("the agent did not get there")


def kill_writer_and_worker(writer):
    writer.kill()
    before = host_once(lambda host: host["processes"] == 1 and host["granted_bytes"] > 0)
    CONTROL or nw("lab", "kill-agent", "host0")
    host_once(lambda host: CONTROL or host["worker_pid"] != before["worker_pid"])


def is_forgotten(event, seal):
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    writer(f"c.send(bytes({UNREAD}))")
    need_ring_bytes(reader)
    seal(writer)
    granted = host_once(lambda host: host["channels"] == 0)["granted_bytes"]
    if "nearwire-channel" not in open(f"/proc/{reader.p.pid}/maps").read():
        raise NotSetUp("the reader has let the channel go")
    print(f"after {event} the budget counts {granted} bytes for {UNREAD} unread")
    reader.kill(), writer.kill()
    host_once(lambda host: host["granted_bytes"] == 0 and host["processes"] == 0)
    return granted < UNREAD


def main():
    state = ["--state-dir", f"/run/nearwire/labs/{os.environ['NEARWIRE_LAB']}/hosts/host0"]
    forgotten = [is_forgotten("a new worker", kill_writer_and_worker)]
    forgotten += [is_forgotten("a departure", lambda writer: nw("vm", "depart", "vm1", *state))]
    nw("vm", "arrive", "vm1", *state)
    forgotten += [is_forgotten("a drain", lambda writer: nw("agent", *state, "drain"))]
    return any(forgotten)


run(main)
