#!/usr/bin/python3
# Status: fixed
"""A thread sleeps in select on a connection and a pipe. Another closes the pipe, and a reply arrives. The select gives EBADF.

`control` closes nothing.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.sleepers import put_to_sleep


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    a("(pipe := os.pipe()[0])")
    put_to_sleep(a, "c in select.select([c, pipe], [], [])[0]")
    CONTROL or a("os.close(pipe)")
    b("c.send(b'x')"), need_ring_bytes(a)
    print("that select and the next gave", came := (a("result(15)"), a("len(select.select([c, pipe], [], []))")))
    return came != (True, 3 if CONTROL else "EBADF")


run(main)
