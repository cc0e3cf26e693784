#!/usr/bin/python3
# Status: fixed
"""After a migration that was confirmed on the agent's promise, a peer's death on unread bytes reads as a
clean EOF.

A server has 1,000 unread ring bytes, and is in a send that waits for a slow page (userfaultfd), and so
holds its socket's lock. The client's VM migrates. The agent is killed, and the server is killed before a
successor runs. The client reads EOF; TCP gives ECONNRESET. In the control the agent is left alone.
"""

import ctypes
import fcntl
import mmap
import os
import signal
import socket
import struct
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    agent_pid,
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
    print("read", read_to_end(s.fileno(), 8).split("then ")[1])


def server():
    s = accepted()
    s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32768)  # so that the ring is small
    time.sleep(0.2)
    unread = in_ring(s)
    s.sendall(b"B" * 30000)
    page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
    pager = ctypes.CDLL(None).syscall(323, 0)  # userfaultfd
    fcntl.ioctl(pager, 0xC018AA3F, struct.pack("3Q", 0xAA, 0, 0))
    fcntl.ioctl(
        pager, 0xC020AA00, struct.pack("4Q", ctypes.addressof(ctypes.c_char.from_buffer(page)), 4096, 1, 0)
    )
    print("unread", unread)
    s.send(page)


def case():
    expect(dying := start(0, server), "listening")
    survivor = start(1, client, address(0))
    need_ring(expect(dying, "unread"))
    time.sleep(0.3)
    supervisor = agent_pid()
    lab("migrate", "vm1", "host1")
    if not CONTROL:
        os.kill(supervisor, signal.SIGSTOP)
        for worker in open(f"/proc/{supervisor}/task/{supervisor}/children").read().split():
            os.kill(int(worker), signal.SIGKILL)
        time.sleep(0.2)
    dying.kill(), dying.wait(), time.sleep(0.3)
    os.kill(supervisor, signal.SIGCONT)
    tell(survivor)
    return verdict("ECONNRESET", expect(survivor, "read"))


run(case, hosts=2)
