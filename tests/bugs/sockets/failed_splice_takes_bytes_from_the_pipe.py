#!/usr/bin/python3
# Status: fixed
"""splice(pipe -> socket) takes bytes from the pipe that it neither sends nor counts, if a shutdown races
it.

On TCP what splice does not report as sent is still in the pipe, so a relay can send it elsewhere, and its
count of the pipe's content stays right. On rings up to a record vanishes: the relay has a gap, or its next
splice blocks for ever on the empty pipe.

`control` stops the relay before the shutdown.
"""

import fcntl
import os
import struct
import termios

from rig.pair import CONTROL, End, connect, outcome, run


def relay(c):
    r, w = os.pipe()
    fcntl.fcntl(w, fcntl.F_SETPIPE_SZ, 1 << 18)
    data = bytes(1 << 18)
    owed = 0
    while not stop:  # noqa: F821 (set by a line that is run)
        if not owed:
            owed = os.write(w, data)
        sent = outcome(lambda: os.splice(r, c.fileno(), owed, flags=os.SPLICE_F_NONBLOCK))
        if not isinstance(sent, int):
            break
        owed -= sent
    left = struct.unpack("i", fcntl.ioctl(r, termios.FIONREAD, bytes(4)))[0]
    os.close(r)
    os.close(w)
    return owed, left


def main():
    a, b = End("vm0"), End("vm1")
    for trial in range(100):
        connect(a, b)
        b("d = background(lambda: drain(c))\n0")
        a("stop = False; w = background(lambda: relay(c)); time.sleep(.03)\n0")
        if CONTROL:
            a("stop = True\nw()")
        owed, left = a("c.shutdown(socket.SHUT_WR)\nw()")
        b("d()")
        if owed != left:
            print(
                "trial %d: by the results of splice the pipe has %d bytes left, but it has %d"
                % (trial, owed, left)
            )
            return 1
    print("the pipe always had what was not sent")
    return 0


run(main)
