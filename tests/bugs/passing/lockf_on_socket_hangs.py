#!/usr/bin/python3
# Status: fixed
"""lockf, or fcntl's F_SETLKW, on a connection that is on rings blocks for ever.

Processes that share a connection, or a standard output that may be one, take lockf(fd, F_LOCK, 0) around
their writes. On TCP a lock that nobody holds is granted at once. On rings the call never returns. The
control locks only the first byte.
"""

import contextlib
import fcntl
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    in_ring,
    need_ring,
    read_to_end,
    run,
    start,
    verdict,
)


def client(host):
    s = connected(host)
    s.sendall(b"A" * 10)
    print("read", read_to_end(s.fileno(), 8))


def server(control):
    s = accepted()
    time.sleep(0.2)
    print("unread", in_ring(s))
    s.recv(10)
    fcntl.lockf(s, fcntl.LOCK_EX, 1 if control else 0)
    s.sendall(b"B" * 10)
    fcntl.lockf(s, fcntl.LOCK_UN)
    s.close()


def case():
    expect(locker := start(0, server, CONTROL), "listening")
    other = start(1, client, address(0))
    need_ring(expect(locker, "unread"))
    came = expect(other, "read")
    if locker.poll() is None:
        with contextlib.suppress(OSError):
            print("the server waits in:", open(f"/proc/{locker.pid}/wchan").read())
    return verdict("10 B, then EOF", came)


run(case)
