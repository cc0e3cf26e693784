#!/usr/bin/python3
# Open, now and then: with no note, no successor can finish the work.
"""The state folder can take no note of a hand-back, and the worker is killed in the middle of one. The
connection then fails, although a successor starts at once. It must not lose bytes in silence.

`control` leaves the folder alone.
"""

import json
import os
import signal
import socket
import threading
import time

from pair import CONTROL, End, SetUp, connect, need_ring_bytes, nw, outcome, run

BUSY = 1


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


def main():
    if not CONTROL:
        open(f"/run/nearwire/labs/{os.environ['NEARWIRE_LAB']}/hosts/host0/hand-backs", "x").close()
    for _ in range(5):
        reader, writer = End("vm0"), End("vm1")
        connect(reader, writer)
        writer("c.send(b'answer')")
        need_ring_bytes(reader)
        worker = json.loads(nw("status", "--json"))["hosts"][0]["worker_pid"]
        print("the read gave", came := reader(f"pass_and_kill(c, {worker})"))
        if came == "EOF":
            raise SetUp("bytes were lost in silence, which is a worse bug than this one")
        if came != 6:
            return True
        time.sleep(1)
    return False


run(main)
