#!/usr/bin/python3
# Status: fixed
"""A client sends its last words over TCP, and is killed on the server's unread ring bytes. Another process takes the server's socket,
before or after the server's guest has noticed. The taker must see the error in `poll`, and read it after the last words.
It is reported once, so the server then reads an end of file. If the server has had the error, the taker does.

In `control` the unread bytes had gone over TCP.
"""

import ctypes
import os
import select
import socket
from pathlib import Path

from rig.commands import until
from rig.pair import CONTROL, End, connect, drain, need_ring_bytes, run
from scenarios.taking import GET_DESCRIPTOR


def take_and_drain(pid, number):
    with socket.socket(fileno=ctypes.CDLL(None).syscall(GET_DESCRIPTOR, os.pidfd_open(pid), number, 0)) as taken:
        waits = select.poll()
        waits.register(taken, select.POLLIN)
        return bool(waits.poll(0)[0][1] & select.POLLERR), drain(taken)


def after(servers_call):
    server, taker, client = End("vm0"), End("vm0"), End("vm1")
    connect(server, client)
    server("c.sendto(b'never read', c.getpeername())" if CONTROL else "c.send(b'never read')")
    CONTROL or need_ring_bytes(client)
    client("c.sendto(b'last words', c.getpeername())")  # with an address it goes over TCP, as a spill does
    client.kill()
    until(lambda: " 01 " not in Path(f"/proc/{server.p.pid}/net/tcp").read_text(), 20, "the connection's end")
    server(servers_call)
    results = [*taker(f"take_and_drain({server.p.pid}, {server('c.fileno()')})"), server("drain(c)")]
    print(f"after {servers_call}: POLLERR was %s, the taker read %s, and the server %s" % tuple(results))
    return results


def main():
    told = [True, "ECONNRESET", "EOF"]
    return [after("0"), after("c.recv(1)"), after("drain(c)")] != [told, told, [False, "EOF", "EOF"]]


run(main)
