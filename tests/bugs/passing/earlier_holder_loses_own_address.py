#!/usr/bin/python3
# Status: open
# Fault: After a peer dies on unread ring bytes, `getsockname` gives the wildcard address to a holder outside Nearwire.
# Harm: results
# Rank: 89
# Why: A holder outside Nearwire cannot be told the address.
"""The peer dies on unread ring bytes, and the guest disconnects the socket to give the reset. A program outside
Nearwire that then gets the socket finds the wildcard address in getsockname.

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
