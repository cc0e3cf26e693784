#!/usr/bin/python3
# Status: fixed
"""A server with a TCP_USER_TIMEOUT of 3 s sends a long answer to a client that has set SO_RCVBUF and reads steadily, at 128 KB/s.
If the window stays shut while the ring is read, or opens in large steps after it, the kernel ends the connection.

`control` does not set SO_RCVBUF. `plain` sets it, on plain TCP.
"""

import time

from rig.pair import CONTROL, End, NotSetUp, connect, has_ring_bytes, outcome, run

START, REST = 896 << 10, 8 << 20


def read(c):
    count, end = 0, time.monotonic() + 13
    while isinstance(piece := outcome(lambda: c.recv(8192)), int):
        count += piece
        time.sleep(0.064 * (time.monotonic() < end))
    return [count, piece]


def main():
    client, server = End("vm0"), End("vm1")
    # The channel's pool must first have grown.
    for _ in range(20):
        connect(client, server)
        CONTROL or client("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)")
        server(f"for _ in range({START >> 14}): c.sendall(bytes(16384)); time.sleep(.002)\n0")
        if has_ring_bytes(client):
            break
        client("c.close()"), server("c.close()"), time.sleep(0.1)
    else:
        raise NotSetUp("the ring did not take the answer's start")
    server("c.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 3000)")
    client.tell("read(c)")
    wrote = server(f"c.sendall(bytes({REST}))")
    server("c.close()")
    count, end = client.hear()
    print(f"the server's write gave {wrote or 'no error'}, and the client read {count} of {START + REST} bytes and then {end}")
    return [count, end] != [START + REST, "EOF"]


run(main)
