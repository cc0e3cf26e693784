#!/usr/bin/python3
# Status: fixed
"""A writer with unread ring bytes forks, and is killed once its idle child has moved the socket to another number.
A child of the reader must get those bytes, and then the heir's. In `control` the socket stays where it is.
"""

import os
import signal
import socket

from rig.pair import CONTROL, End, connect, need_ring_bytes, run


def leave_heir(c, moves):
    source, sink = os.pipe()
    if os.fork() != 0:
        os.read(source, 1), os.kill(os.getpid(), signal.SIGKILL)
    number = c.detach()
    if moves:
        number, old = os.dup(number), number
        os.close(old)
    os.write(sink, b"x")
    return number


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    writer("c.send(b'some ')")
    need_ring_bytes(reader)
    number = writer(f"leave_heir(c, {not CONTROL})")
    writer.p.wait()
    reader("os.fork() and os.wait()")
    came = [reader("c.recv(99).decode() if select.select([c], [], [], 15)[0] else 'nothing'")]
    came += [writer(f"os.write({number}, b'words')"), reader(f"c.recv(5, {int(socket.MSG_WAITALL)})")]
    print(f"expected: ['some ', 5, 5]\ncame:     {came}")
    return came != ["some ", 5, 5]


run(main)
