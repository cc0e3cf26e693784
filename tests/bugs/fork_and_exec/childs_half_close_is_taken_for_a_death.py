#!/usr/bin/python3
# Status: fixed
"""A forked child half-closes while its peer's bytes are unread. They must come, and the peer must get no error.

In one case its parent waits for it. In the other its parent exits while the agent is paused, and a child of the
writer then shuts down. In `control` nobody half-closes.
"""

import json
import os
import signal
import socket
import time

from rig.commands import nw
from rig.pair import CONTROL, End, connect, need_ring_bytes, outcome, run


def read_to_the_end(c):
    count = 0
    while isinstance(came := outcome(lambda: c.recv(1 << 20)), int):
        count += came
    return [count, came]


def in_child_at_signal(first, then):
    """Writes the child's id, and later what `then` has returned there. The parent makes no call meanwhile."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    if os.fork() == 0:
        first()
        print(os.getpid())
        signal.sigwait([signal.SIGUSR1])
        print(json.dumps(outcome(then)))
        os._exit(0)
    return os.wait()[1]


def half_close(c, is_left_out):
    return is_left_out or c.shutdown(socket.SHUT_WR)


def beside_its_parent():
    size = 600_000  # more than the window, so that some stay in the writer's queue
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    for _ in range(10):  # the ring grows with use
        reader.tell(f"sum(len(c.recv(1000, socket.MSG_WAITALL)) for _ in range({size // 1000}))")
        writer(f"c.sendall(bytes({size}))"), reader.hear(), writer("time.sleep(0.05)")
    reader("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)")
    writer(f"c.sendall(bytes({size}))")
    child = reader(f"in_child_at_signal(lambda: half_close(c, {CONTROL}), lambda: read_to_the_end(c))")
    time.sleep(0.3)
    writer.tell("outcome(lambda: c.send(bytes(8))), c.close()")
    writer.is_silent(1)
    os.kill(child, signal.SIGUSR1)
    return [writer.hear()[0], reader.hear()] == [8, [size + 8, "EOF"]]


def as_a_daemon():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    writer("c.send(bytes(10))")
    need_ring_bytes(reader)
    child = writer("in_child_at_signal(int, lambda: c.shutdown(socket.SHUT_WR))")
    nw("lab", "pause", "host0")
    reader("os.fork() and os._exit(0)")
    reader.tell(f"half_close(c, {CONTROL})")
    reader.is_silent(1)
    nw("lab", "resume", "host0")
    reader.hear()
    reader.tell("read_to_the_end(c)")
    time.sleep(0.5)
    os.kill(child, signal.SIGUSR1)
    return reader.hear() == [10, "EOF"]


def main():
    print("whole and without an error:", results := {case.__name__: case() for case in (beside_its_parent, as_a_daemon)})
    return not all(results.values())


run(main)
