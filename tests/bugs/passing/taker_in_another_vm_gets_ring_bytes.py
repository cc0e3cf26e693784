#!/usr/bin/python3
# Status: fixed
"""A process in a VM of another host takes a socket with pidfd_getfd, and must get its unread ring bytes.

This was suspected of failing, and does not. `control` leaves no byte unread.
"""

from rig.pair import CONTROL, End, connect, run


def main():
    a, b, taker = End("vm0"), End("vm1"), End("vm2")
    connect(a, b)
    first = "" if CONTROL else "unread"
    a("c.send(b'%s')" % first)
    holder = b("os.getpid(), c.fileno()")
    taker("import ctypes\nc = socket.socket(fileno=ctypes.CDLL(None).syscall(438, os.pidfd_open(%d), %d, 0))\n0"
          % tuple(holder))
    a("c.send(b', and more')\nc.close()")
    got = taker("c.makefile().read()"), b("c.recv(100)")
    print("the taker and the holder got", got)
    return got != (first + ", and more", "EOF")


run(main)
