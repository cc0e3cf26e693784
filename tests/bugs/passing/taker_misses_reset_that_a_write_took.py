#!/usr/bin/python3
# Status: fixed
"""A later step of a client's long write takes the server's reset, so the write returns short and the guest holds the error.
Another process then takes the socket. It must read the reset, and the client an end of file.

In `control` the reset comes while the write waits.
"""

import ctypes
import os
import select
import socket

import tracing
from rig.commands import until
from rig.pair import CONTROL, End, connect, drain, need_ring_bytes, outcome, run
from scenarios.taking import GET_DESCRIPTOR

SENDTO, SENDMSG = 44, 46
reading = True


def take_and_drain(pid, number):
    with socket.socket(fileno=ctypes.CDLL(None).syscall(GET_DESCRIPTOR, os.pidfd_open(pid), number, 0)) as taken:
        return drain(taken)


def read_on(c):
    """It must not block, which would keep the socket open. The writer may be stopped with shown bytes in mid-recall."""
    while reading:
        select.select([c], [], [], 0.1)[0] and outcome(lambda: c.recv(1 << 20, socket.MSG_DONTWAIT))


def main():
    client, taker, server = End("vm0"), End("vm0"), End("vm1")
    connect(client, server)
    client("os.fork() or (time.sleep(600), os._exit(0))")  # a write goes in steps if its socket may be shared
    server("c.send(b'!')")
    need_ring_bytes(client)
    pid, number = client.p.pid, client("c.fileno()")
    client.tell("c.send(bytes(1 << 30))")
    server("c.recv(1)")
    if not CONTROL:
        tracing.seize(pid)
        server("read = background(lambda: read_on(c))\n0")
        for _ in range(2):  # to a call's start, wherever the write was
            tracing.run_to_call(pid, lambda call, *_: call not in (SENDTO, SENDMSG))
            tracing.run_to_call(pid, lambda call, *_: call in (SENDTO, SENDMSG))
        server("reading = False\nread(15)")
    server("c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))\nc.close()")
    until(lambda: " 01 " not in open(f"/proc/{pid}/net/tcp").read(), 20, "the reset")
    tracing.let_go(pid)
    client.hear()
    results = taker(f"take_and_drain({pid}, {number})"), client("drain(c)")
    print("the taker read %s, and the client %s" % results)
    return results != ("ECONNRESET", "EOF")


run(main)
