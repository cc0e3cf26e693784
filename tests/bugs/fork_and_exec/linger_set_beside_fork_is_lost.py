#!/usr/bin/python3
# Status: fixed
"""SO_LINGER is lost if a fork saves the socket's unread bytes during the call that sets it.

The close that was to abort half an answer then sends a clean end of file. The control does not fork.
"""

import ctypes
import fcntl
import os
import socket
import struct

from rig.pair import CONTROL, End, background, connect, need_ring_bytes, run, slow_page

UFFDIO_COPY = 0xC028AA03


def set_linger(c, forks):
    """The call waits for the page that has its value."""
    page, pager = slow_page()
    value, content = (ctypes.c_char * 8).from_buffer(page), ctypes.create_string_buffer(struct.pack("ii", 1, 0), 4096)
    setter = background(lambda: ctypes.CDLL(None).setsockopt(c.fileno(), socket.SOL_SOCKET, socket.SO_LINGER, value, 8))
    os.read(pager, 32)
    if forks:
        os.waitpid(os.fork() or os._exit(0), 0)
    fcntl.ioctl(pager, UFFDIO_COPY, struct.pack("5Q", ctypes.addressof(value), ctypes.addressof(content), 4096, 0, 0))
    return setter(15)


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    client("c.send(b'get')"), need_ring_bytes(server)
    server(f"set_linger(c, {not CONTROL})")
    server("c.recv(3), c.send(b'half'), c.close()\n0")
    end = client("drain(c)")
    print("the client's stream ended in", end)
    return end != "ECONNRESET"


run(main)
