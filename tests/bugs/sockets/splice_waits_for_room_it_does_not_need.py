#!/usr/bin/python3
# Status: fixed
"""A socket has an unread ring byte, and its send buffer is too full for POLLOUT, though not full. A blocking splice of 100
bytes into it then waits until the peer reads, and so does one from a pipe that is at its end. On TCP both return at once.

`control` leaves the unread byte out.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, run

FILL = """for _ in range(4):
    while select.select([], [c], [], 0)[1]: c.send(bytes(9000))
    time.sleep(.3)
0"""


def splice(count):
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    writer("c.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)")
    reader("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)")
    if not CONTROL:
        reader("c.send(b'x')")
        need_ring_bytes(writer)
    writer("r, w = os.pipe(); os.write(w, b'x'); os.splice(r, c.fileno(), 1)\n0")
    writer(f"os.write(w, bytes({count})); os.close(w)\n" + FILL)
    return writer("background(lambda: os.splice(r, c.fileno(), 100))(2)")


def main():
    results = splice(100), splice(0)
    print("a splice of 100 bytes gave %s, and one at the pipe's end gave %s" % results)
    return results != (100, 0)


run(main)
