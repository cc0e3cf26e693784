#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, a writer's system("true") stalls for 5 s and resets a healthy connection.

The writer has no unread bytes, and its child never touches the socket. The reader is merely busy. The
control leaves the agent running.
"""

import contextlib
import os
import socket
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    in_ring,
    lab,
    need_ring,
    read_to_end,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)


def client(host):
    s = connected(host)
    s.sendall(b"A" * 1000)
    wait_to_be_told()
    s.set_inheritable(True)
    began = time.time()
    os.system("true")
    print(f"took {time.time() - began:.1f} s")
    print("read", read_to_end(s.fileno()))


def server():
    with accepted() as s, contextlib.suppress(OSError):
        time.sleep(0.2)
        print("unread", in_ring(s))
        wait_to_be_told()
        s.recv(1000, socket.MSG_WAITALL)
        s.sendall(b"K")


def case():
    expect(reader := start(0, server), "listening")
    writer = start(1, client, address(0))
    need_ring(expect(reader, "unread"))
    CONTROL or lab("pause", "host0")
    tell(writer)
    print("system() took", expect(writer, "took"))
    tell(reader)
    return verdict("1 K, then EOF", expect(writer, "read"))


run(case)
