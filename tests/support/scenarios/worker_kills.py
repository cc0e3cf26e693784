"""Kills a worker in the middle of hand-backs."""

import json
import os
import signal
import socket
import threading
import time

from rig.pair import End, NotSetUp, connect, need_ring_bytes, nw, outcome
from rig.verdict import Missed

BUSY = 1


def state_folder():
    return f"/run/nearwire/labs/{os.environ['NEARWIRE_LAB']}/hosts/host0"


def pass_and_kill(c, worker):
    mine, theirs = socket.socketpair()
    before = os.fstat(c.fileno()).st_atime_ns
    (passing := threading.Thread(target=socket.send_fds, args=[mine, [b"x"], [c.fileno()]])).start()
    while passing.is_alive():
        if (stamp := os.fstat(c.fileno()).st_atime_ns) != before and stamp % 4 == BUSY:
            os.kill(worker, signal.SIGKILL)
            break
    passing.join()
    with socket.socket(fileno=socket.recv_fds(theirs, 1, 1)[1][0]) as passed:
        return outcome(lambda: passed.recv(100))


def does_a_kill_cost_a_connection():
    """The script imports `pass_and_kill`, for the lines that are run."""
    for _ in range(5):
        reader, writer = End("vm0"), End("vm1")
        connect(reader, writer)
        writer("c.send(b'answer')")
        need_ring_bytes(reader)
        worker = json.loads(nw("status", "--json"))["hosts"][0]["worker_pid"]
        print("the read gave", came := reader(f"pass_and_kill(c, {worker})"))
        if came == "EOF":
            raise NotSetUp("bytes were lost in silence, which is a worse bug than this one")
        if came != 6:
            return True
        time.sleep(1)
    if json.loads(nw("status", "--json"))["hosts"][0]["restarts"] == 0:
        raise Missed("no hand-back was caught under way")
    return False
