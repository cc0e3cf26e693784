#!/usr/bin/python3
# Status: fixed
"""A sendfile whose source is slower than its reader keeps the socket's turn for the whole call. Another
thread's close of that file waits for the turn under process_lock, so every socket() of the process waits too.

/dev/urandom stands for a slow disk. `control` leaves the close out.
"""

import os
import socket
import time

from rig.pair import CONTROL, End, background, connect, run


def longest_socket_call(c, closes):
    file = os.open("/dev/urandom", os.O_RDONLY)
    background(lambda: os.sendfile(c.fileno(), file, 0, 2000 << 20))
    time.sleep(0.5)
    closes and background(lambda: os.close(file))
    time.sleep(0.1)
    began = time.time()
    socket.socket().close()
    return round(time.time() - began, 2)


def main():
    waits = []
    for _ in range(3):
        writer, reader = End("vm0"), End("vm1")
        connect(writer, reader)
        reader("background(lambda: drain(c))\n0")
        waits.append(writer(f"longest_socket_call(c, {not CONTROL})"))
        writer.kill(), reader.kill()
    print("seconds for socket() in another thread:", waits)
    return max(waits) > 1


run(main)
