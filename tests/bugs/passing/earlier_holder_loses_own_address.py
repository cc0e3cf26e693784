#!/usr/bin/python3
# Status: fixed
"""The peer dies on unread ring bytes, and the writer reads the reset. A program outside Nearwire that then gets the
socket must find its address in getsockname, and not the wildcard.

`control` has the peer read the bytes first.
"""

import subprocess
import sys

from rig.pair import CONTROL, End, connect, run


def ask_outside(c):
    code = "import socket; print(socket.socket(fileno=0).getsockname()[0], end='')"
    return subprocess.check_output([sys.executable, "-c", code], stdin=c, env={}, text=True)


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    own = a("c.send(b'unread')\nc.getsockname()[0]")
    if CONTROL:
        b("c.recv(6)")
    b.kill()
    a("c.recv(1)")
    print(f"the address was {own}, and is", got := a("ask_outside(c)"))
    return got != own


run(main)
