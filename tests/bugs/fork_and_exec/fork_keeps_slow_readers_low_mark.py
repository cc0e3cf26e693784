#!/usr/bin/python3
# Status: fixed
"""A reader's thread is held up just after it has raised SO_RCVLOWAT, to lend room or to grow its buffer for a burst.
Another thread forks, and the parent exits.
The child then has that mark for good, so it would sleep through a short message.

`control` does not hold the thread up.
"""

import os
import socket
import subprocess
import threading
import time
from pathlib import Path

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


def fill_largest_buffer(client, server):
    """The guest needs the mark only for a size that it may not set."""
    size = 2 * int(Path("/proc/sys/net/core/rmem_max").read_text())
    client(f"Path('/proc/sys/net/ipv4/tcp_rmem').write_text('4096 131072 {4 * size}')")
    client(f"c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, {size // 2})\nos.seteuid(65534)")
    server(f"c.sendall(bytes({size * 7 // 8}))\nfill(c)")


def mark_after_fork(is_slow):
    client, server = End("vm0"), End("vm1")
    connect_with_full_ring(client, server)
    if is_slow:
        fill_largest_buffer(client, server)
    size = 8192 if is_slow else 400_000
    delay = [] if CONTROL else ["-e", "inject=setsockopt:delay_exit=500000"]
    command = ["timeout", "15", "strace", "-p", str(client(f"start_reader(c, {size})")), "-e", "trace=setsockopt", *delay]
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
    print(f"after {'slow reads' if is_slow else 'a burst'}, the child's SO_RCVLOWAT is {mark}")
    return mark


def main():
    return mark_after_fork(is_slow=False) != 1 or mark_after_fork(is_slow=True) != 1


run(main)
