#!/usr/bin/python3
# Status: fixed
"""A sendfile of 512 MiB has a source that is slower than its reader, as a cold disk is. Here that is /dev/urandom. An alarm
comes after 20 ms. On TCP the call returns at once. Here it goes on, with the handler put off, until it has to wait for room.

`control` has the call made on a socket that stays on TCP.
"""

import socket

from rig.pair import CONTROL, End, connect, run

SIZE = 512 << 20
SEND = f"""signal.setitimer(signal.ITIMER_REAL, .02); began = time.monotonic()
os.sendfile(c.fileno(), source, None, {SIZE}), round(time.monotonic() - began, 2)"""


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    CONTROL and writer(f"c.setsockopt({socket.SOL_SOCKET}, {socket.SO_RCVLOWAT}, 2)")
    reader.tell("room = bytearray(1 << 20)\nwhile c.recv_into(room): pass\n0")
    writer("for _ in range(300): c.sendall(bytes(500_000)); time.sleep(.001)\n0")  # which grows the pool
    writer("source = os.open('/dev/urandom', os.O_RDONLY); signal.signal(signal.SIGALRM, lambda *_: 0)\n0")
    for _ in range(12):
        sent, seconds = writer(SEND)
        print(f"sendfile returned after {seconds} s, with {sent >> 20} MiB sent")
        if sent >= SIZE // 4 and seconds > 0.2:
            return True
        writer("time.sleep(.1)")
    return False


run(main)
