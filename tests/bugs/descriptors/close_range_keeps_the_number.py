#!/usr/bin/python3
# Status: fixed
"""close_range on a socket that another thread is writing returns with the number still taken, so the next
file does not get the lowest free one. Unlike close, it does not wait for a parked descriptor.

`control` uses close.
"""

import ctypes
import os
import time

from rig.pair import CONTROL, End, background, connect, run

BYTES = 64 << 20


def gets_the_number(c, uses_close):
    data = bytes(BYTES)
    sent = background(lambda: c.send(data))
    time.sleep(0.005)
    number = c.detach()
    os.close(number) if uses_close else ctypes.CDLL(None).close_range(number, number, 0)
    os.close(following := os.open("/dev/null", os.O_RDONLY))
    sent(10)
    return following == number


def main():
    writer, reader = End("vm0"), End("vm1")
    missed = 0
    for _ in range(20):
        connect(writer, reader)
        reader.tell("drain(c)")
        missed += not writer(f"gets_the_number(c, {CONTROL})")
        reader.hear()
    print("the next open skipped the closed number in", missed, "of 20")
    return missed > 0


run(main)
