#!/usr/bin/python3
# Status: fixed
"""A slow reader's window opens, and its writer uses only part of it before the next read. That read takes back the room
which the reader had advanced, so the kernel drops the rest. It then disregards the writer's own window, and a reader that is
waiting to answer hangs.

`control` has a writer that uses the whole window at once. `plain` is on plain TCP.
"""

import fcntl
import socket
import struct
import termios

from rig.commands import until
from rig.pair import CONTROL, End, connect, run

SIOCOUTQNSD, SO_RCVBUFFORCE, SO_SNDBUFFORCE = 0x894B, 33, 32
OPENINGS, BACKLOG = 5, 160 << 10


def queued(c, request):
    return struct.unpack("i", fcntl.ioctl(c, request, bytes(4)))[0]


def is_held_up(c):
    """Whether some bytes are past the end of the reader's window, which is tcpi_snd_wnd."""
    return queued(c, termios.TIOCOUTQ) > struct.unpack("228xI", c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 232))[0]


def use_window(c):
    """Returns whether the reader's kernel took what it had promised to, but for one packet."""
    while not is_held_up(c):
        c.sendall(bytes(32768))
    packet = c.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
    return until(lambda: queued(c, termios.TIOCOUTQ) - queued(c, SIOCOUTQNSD) <= packet, 5)


def shut_window(c):
    while not is_held_up(c):
        if not use_window(c):
            return False
    c.sendall(bytes(BACKLOG))
    return True


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    reader("c.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 3 << 20)")
    writer("c.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 18)")
    writer("shut_window(c)")
    for opening in range(OPENINGS):
        until(lambda: reader("len(c.recv(40000))") and not writer("is_held_up(c)"), 60, "the window to open")
        if not CONTROL:
            reader("len(c.recv(1))")
        if not writer("shut_window(c)"):
            print(f"at opening {opening + 1}, the kernel dropped packets that were within its window")
            return True
    return False


run(main)
