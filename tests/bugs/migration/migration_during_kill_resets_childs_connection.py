#!/usr/bin/python3
# Status: fixed
"""If a VM migrates while its peer's killed parent is still dying, the connection that the child took over
is reset.

The agent is up throughout. A server with 1,000 unread ring bytes forks a child, and is killed. It has 1 GiB
of memory, so its end takes a moment, in which the client's VM migrates. The child reads the bytes and
answers. The client then calls system("true"), which stalls for 5 s and resets the connection. In the
control the migration comes a second after the kill.
"""

import contextlib
import mmap
import os
import socket
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    hear,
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
    try:
        first = s.recv(1).decode()
    except ConnectionResetError:
        return print("reset")
    s.set_inheritable(True)
    began = time.time()
    os.system("true")
    print(f"took {time.time() - began:.1f} s")
    print("read", first, "and then", read_to_end(s.fileno()))


def server(orders):
    s = accepted()
    time.sleep(0.2)
    unread = in_ring(s)
    if os.fork() == 0:
        with contextlib.suppress(OSError):
            os.read(orders, 1)
            s.recv(1000, socket.MSG_WAITALL), s.sendall(b"K")
            os.read(orders, 1)
            s.sendall(b"L")
        os._exit(0)
    memory = mmap.mmap(-1, 1 << 30, mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_NOHUGEPAGE)
    memory[::4096] = bytes(1 << 18)
    print("unread", unread)
    time.sleep(60)


def case():
    out, into = os.pipe()
    expect(parent := start(0, server, out, pass_fds=[out]), "listening")
    writer = start(1, client, address(0))
    need_ring(expect(parent, "unread"))
    parent.kill()
    if CONTROL:
        parent.wait(), time.sleep(1)
    lab("migrate", "vm1", "host1")
    parent.wait(), os.write(into, b"."), tell(writer)
    if (said := hear(writer, 30)) == "reset":
        return verdict("K and then 1 L, then EOF", "ECONNRESET")
    print("system()", said)
    os.write(into, b".")
    return verdict("K and then 1 L, then EOF", expect(writer, "read"))


run(case, hosts=2)
