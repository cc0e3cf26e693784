#!/usr/bin/python3
# Status: fixed
"""Writers give up after 3 s with no room, as nginx does with send_timeout. Their readers take a steady 300 kB/s, after quick
answers on rings have grown the send buffers. Each writer waits in another way.

The readers have set SO_RCVBUF, which keeps TCP's send buffer small. They must go on seeing that size.

`control` has readers that keep up. `plain` is on plain TCP.
"""

import select
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig.pair import CONTROL, End, connect, outcome, run

PATIENCE, SECONDS, BUFFER, ANSWER = 3, 5, 65536, 900_000
WAYS = ["edge", "level", "poll", "timeout", "blocking"]


def write(c, way):
    """Returns the longest wait between two writes."""
    waiter = select.poll() if way == "poll" else select.epoll()
    if way == "timeout":
        c.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("ll", PATIENCE, 0))
    elif way != "blocking":
        c.setblocking(False)
        waiter.register(c, select.POLLOUT | (select.EPOLLET if way == "edge" else 0))
    longest, last = 0, time.monotonic()
    end = last + SECONDS
    while time.monotonic() < end:
        if outcome(lambda: c.send(bytes(32768))) != "EAGAIN":
            longest, last = max(longest, time.monotonic() - last), time.monotonic()
        elif way != "timeout":
            waiter.poll(SECONDS * 1000 if way == "poll" else SECONDS)
    return round(max(longest, time.monotonic() - last), 1)


def read(c, sizes, pause):
    while c.recv(15000):
        sizes.add(c.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF))
        time.sleep(pause)


def start_reading(c, sizes, pause):
    threading.Thread(target=read, args=(c, sizes, pause), daemon=True).start()


def longest_wait(way):
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    reader(f"c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, {BUFFER})")
    for _ in range(20):
        reader.tell(f"len(c.recv({ANSWER}, socket.MSG_WAITALL))")
        writer(f"c.sendall(bytes({ANSWER})); time.sleep(.02)\n0"), reader.hear()
    reader(f"sizes = set()\nstart_reading(c, sizes, {0 if CONTROL else 0.05})")
    return writer(f"write(c, {way!r})"), reader("sorted(sizes)")


def main():
    with ThreadPoolExecutor(len(WAYS)) as pool:
        results = dict(zip(WAYS, pool.map(longest_wait, WAYS)))
    print("the longest waits, and the sizes that the readers saw:", results)
    return any(wait >= PATIENCE or sizes != [2 * BUFFER] for wait, sizes in results.values())


run(main)
