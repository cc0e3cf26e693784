#!/usr/bin/python3
# Status: fixed
"""A forked child with two threads shares a socket that has SO_LINGER. Its dup3 onto that socket fails, for a bad flag.
The parent then takes itself for the only holder and returns to rings, and the child's read skips the ring's bytes.

copy_descriptor makes LateClose's copy before it knows that the call will fail. Closing that copy drops the child's kHolderMark.

`control` leaves the dup3 out.
"""
import ctypes
import os
import threading
import time
from rig.pair import CONTROL, End, connect, run, warm


def fork_reader(c, fails):
    go, said = os.pipe(), os.pipe()
    if os.fork() == 0:
        threading.Thread(target=time.sleep, args=[30], daemon=True).start()
        c.getpeername()
        fails and ctypes.CDLL(None).dup3(go[0], c.fileno(), os.O_NONBLOCK)
        os.read(go[0], 1)
        os.write(said[1], c.recv(99) or b"EOF")
        os._exit(0)
    return go[1], said[0]


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    b(f"c.setsockopt(1, socket.SO_LINGER, struct.pack('ii', 1, 5)); go, said = fork_reader(c, {not CONTROL}); time.sleep(.3)\n0")
    warm(a, b, 4000)
    a("c.send(b'last words')\nc.close()")
    print("the child read", result := b("os.write(go, b'.')\nos.read(said, 99).decode()"))
    return result != "last words"


run(main)
