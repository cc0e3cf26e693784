#!/usr/bin/python3
# Status: fixed
"""A reader with unread ring bytes hangs up on the agent and lives on. It must read each byte once.

In one case its writer has been killed, and it then drops its rights. In the other it comes near its limit on
descriptors and half-closes, while its writer makes no call. In `control` it keeps its session.
"""

import os
import time

from rig.pair import CONTROL, End, connect, need_ring_bytes, outcome, run

SENT = 440


def read_to_the_end(c):
    count = 0
    while isinstance(came := outcome(lambda: c.recv(65536)), int):
        count += came
    return [count, came]


def use_descriptors(count):
    for each in [os.open("/dev/null", os.O_RDONLY) for _ in range(count)]:
        os.close(each)


def leave_unread(launcher=()):
    reader, writer = End("vm0", launcher), End("vm1")
    connect(reader, writer)
    writer(f"c.send(bytes({SENT}))")
    need_ring_bytes(reader)
    return reader, writer


def after_change_of_rights():
    reader, writer = leave_unread()
    writer.kill()
    time.sleep(0.2)
    CONTROL or reader("os.setuid(65534)")
    time.sleep(0.5)  # for the agent's search
    return reader("read_to_the_end(c)")


def after_half_close():
    reader, writer = leave_unread(["prlimit", "--nofile=1024:1024"])
    reader(f"use_descriptors({10 if CONTROL else 1000}), time.sleep(0.02), c.shutdown(socket.SHUT_WR)")
    time.sleep(0.3)
    return reader("c.recv(1000) if select.select([c], [], [], 15)[0] else 'nothing'")


def main():
    expected, came = [[SENT, "EOF"], SENT], [after_change_of_rights(), after_half_close()]
    print(f"expected: {expected}\ncame:     {came}")
    return came != expected


run(main)
