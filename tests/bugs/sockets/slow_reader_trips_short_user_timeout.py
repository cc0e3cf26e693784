#!/usr/bin/python3
# Status: fixed
"""A server sets a TCP_USER_TIMEOUT of 4 s, and then sends a long answer to a client that reads steadily, at 128 KB/s. A whole
ring would keep the kernel's window shut for 8 s, and the kernel would end the connection.

`control` sets no timeout.
"""

import time

from rig.pair import CONTROL, End, connect, run

SIZE = 9 << 20


def read(c):
    count, end = 0, time.monotonic() + 6
    while count < SIZE and (piece := c.recv(8192)):
        count += len(piece)
        time.sleep(max(0, min(end - time.monotonic(), end - 6 + count / 128_000 - time.monotonic())))
    return count


def main():
    client, server = End("vm0"), End("vm1")
    # The channel's pool must first have grown.
    for _ in range(3):
        connect(client, server)
        server("for _ in range(56): c.sendall(bytes(16384)); time.sleep(.002)\n0")
        client("c.close()"), server("c.close()"), time.sleep(0.1)
    connect(client, server)
    CONTROL or server("c.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 4000)")
    client.tell("read(c)")
    wrote = server(f"c.sendall(bytes({SIZE}))")
    server("c.close()")
    count = client.hear()
    print(f"the server's write gave {wrote or 'no error'}, and the client's reads gave {count} of {SIZE} bytes")
    return count != SIZE


run(main)
