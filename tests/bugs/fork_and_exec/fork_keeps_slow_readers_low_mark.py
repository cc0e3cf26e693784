#!/usr/bin/python3
# Status: fixed
"""A reader's thread is held up just after it has raised SO_RCVLOWAT, to grow its buffer for a burst.
Another thread forks, and the parent exits.
The child then has that mark for good, so it would sleep through a short message.

`control` does not hold the thread up.
"""

import os
import socket
import subprocess
import threading
import time

from rig.pair import CONTROL, End, NotSetUp, run
from scenarios.backlogs import connect_with_full_ring

may_read = threading.Event()


def start_reader(c, size):
    def read():
        may_read.wait()
        while c.recv(size):
            time.sleep(0.025)

    thread = threading.Thread(target=read, daemon=True)
    thread.start()
    return thread.native_id


def mark_in_child(c):
    parent = os.getpid()
    if os.fork():
        os._exit(0)
    while os.getppid() == parent:
        time.sleep(0.01)
    return c.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT)


def main():
    client, server = End("vm0"), End("vm1")
    connect_with_full_ring(client, server)
    delay = [] if CONTROL else ["-e", "inject=setsockopt:delay_exit=500000"]
    command = ["timeout", "15", "strace", "-p", str(client("start_reader(c, 400_000)")), "-e", "trace=setsockopt", *delay]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            tracer.stderr.readline()
            client("may_read.set()")
            if not any("SO_RCVLOWAT" in line for line in tracer.stderr):
                raise NotSetUp("the reader did not raise the mark")
            time.sleep(0.1)
            mark = client("mark_in_child(c)")
        finally:
            tracer.terminate()
    print(f"the child's SO_RCVLOWAT is {mark}")
    return mark != 1


run(main)
