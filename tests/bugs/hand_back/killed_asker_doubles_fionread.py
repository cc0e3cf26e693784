#!/usr/bin/python3
# Status: fixed
"""A server has 1,000 unread ring bytes, and forks a child that runs a command with the socket. The child is killed
during its exec, while the agent hands the bytes back. The parent's FIONREAD then says 2,000 for as long as it does not read,
so a read of that many with MSG_WAITALL hangs.

`control` kills the child 1.5 s later, when its command runs.
"""

import fcntl
import os
import signal
import struct
import termios
import time

from rig.pair import CONTROL, End, connect, run


def trial(c, delay):
    if (child := os.fork()) == 0:
        c.set_inheritable(True)
        os.execv("/bin/sleep", ["sleep", "9"])
    time.sleep(delay)
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)
    time.sleep(0.3)
    return struct.unpack("i", fcntl.ioctl(c, termios.FIONREAD, bytes(4)))[0]


def main():
    writer, reader = End("vm0"), End("vm1")
    for step in range(6 if CONTROL else 30):
        connect(writer, reader)
        writer("c.send(bytes(1000))")
        count = reader(f"trial(c, {1.5 if CONTROL else 0.001 + step * 0.0003})")
        if count != 1000:
            came = reader(f"background(lambda: c.recv({count}, socket.MSG_WAITALL))(5)")
            print(f"try {step}: FIONREAD gave {count}, and a read of that: {came}")
            return True
    return False


run(main)
