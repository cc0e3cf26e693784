#!/usr/bin/python3
# Status: fixed
"""A forked child that once gets EMFILE loses its unread ring bytes.

A server forks a child for a connection that has 1,000 unread bytes in its ring. The child opens files until
it gets EMFILE, and closes them again. The parent closes its copy of the socket, and serves the same
client's next connection. The child then reads the later bytes and a clean EOF: the 1,000 bytes are missing,
and nobody gets an error. The control opens no files.
"""

import contextlib
import os
import resource
import socket
import time

from rig.roles import (
    CONTROL,
    address,
    connected,
    expect,
    in_ring,
    need_ring,
    read_to_end,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
    warm,
)


def client(host):
    s = connected(host)
    s.sendall(b"A" * 1000)
    wait_to_be_told()
    s.sendall(b"B" * 500)
    s.close()
    with connected(host) as second:
        second.sendall(b"Z" * 1000)
        wait_to_be_told()


def server(control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))  # as `ulimit -n 1024` does
    listener = socket.create_server(("", 7000))
    print("listening")
    s = warm(listener.accept()[0], False)
    time.sleep(0.2)
    print("unread", in_ring(s))
    ready, go = os.pipe(), os.pipe()
    if os.fork() == 0:
        files = []
        with contextlib.suppress(OSError):
            while not control and len(files) < 2000:
                files.append(os.open("/dev/null", os.O_RDONLY))
        for each in files:
            os.close(each)
        os.write(ready[1], b"."), os.read(go[0], 1)
        print("read", read_to_end(s.fileno()))
        os._exit(0)
    os.read(ready[0], 1)
    s.close()
    print("closed")
    second = warm(listener.accept()[0], False)
    time.sleep(0.2)
    os.write(go[1], b".")
    os.wait()


def case():
    expect(reader := start(0, server, CONTROL), "listening")
    writer = start(1, client, address(0))
    need_ring(expect(reader, "unread"))
    expect(reader, "closed")
    tell(writer)
    return verdict("1000 A, 500 B, then EOF", expect(reader, "read"))


run(case)
