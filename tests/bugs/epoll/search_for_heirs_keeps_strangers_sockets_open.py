#!/usr/bin/python3
# Status: fixed
# Cores: 2
"""Workers exit with connections on rings, half of them after a fork. Another program of their VM, outside
Nearwire, closes sockets meanwhile, and epoll must report none of those. In `control` the workers close first.
"""

import os
import select
import socket
import struct
import sys
import threading
import time

from rig.commands import nw
from rig.pair import CONTROL, End, run
from rig.verdict import need

SECONDS = 8
OUTSIDE = ["sh", "-c", 'shift 3; exec "$@"', "sh"]  # it leaves out `nearwire run --`


def echo_for_ever():
    def echo(c):
        while c.recv(1, socket.MSG_WAITALL):
            c.send(b"x")

    def accept():
        while True:
            threading.Thread(target=echo, args=[listener.accept()[0]], daemon=True).start()

    listener = socket.create_server(("", 0))
    threading.excepthook = lambda _: None
    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


def takes_rings(c):
    def segments():
        return c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:]

    before = segments()
    c.send(b"x"), c.recv(1)
    return segments() == before


def work(address, forks, closes):
    pool = [socket.create_connection(address) for _ in range(16)]
    for _ in range(2000):
        if all([takes_rings(c) for c in pool]):
            break
    else:
        os._exit(1)
    if forks:
        os.fork() or os._exit(0)
    for c in pool * closes:
        c.close()
    os._exit(0)


def run_workers(address, closes):
    ended, until = [], time.monotonic() + SECONDS
    while time.monotonic() < until:
        workers = [os.fork() or work(address, forks, closes) for forks in (False, True)]
        ended += [os.waitpid(each, 0)[1] for each in workers]
    return ended.count(0)


def count_stale_events():
    listener, events, stale = socket.create_server(("127.0.0.1", 0)), select.epoll(), 0
    while not select.select([sys.stdin], [], [], 0)[0]:
        with socket.create_connection(listener.getsockname()) as caller:
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("2i", 1, 0))
            served = listener.accept()[0]
            events.register(served, select.EPOLLIN)
        events.poll()
        served.close()
        stale += bool(events.poll(0))
        while events.poll(0):
            pass
    return stale


def main():
    server, master, stranger = End("vm1"), End("vm0"), End("vm0", OUTSIDE)
    address = (nw("lab", "addr", "vm1"), server("echo_for_ever()"))
    stranger.tell("count_stale_events()")
    master.tell(f"run_workers({address}, {CONTROL})")
    master.is_silent(120)
    need(exits := master.hear(), "no worker reached rings")
    stale = stranger("0")
    print(f"{exits} workers ended, and epoll reported {stale} closed sockets")
    return stale != 0


run(main)
