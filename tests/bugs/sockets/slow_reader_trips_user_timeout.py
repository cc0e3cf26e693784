#!/usr/bin/python3
# Status: fixed
"""A server with a TCP_USER_TIMEOUT of 3 s sends a long answer to a client that reads steadily, at 128 KB/s. On TCP the
window opens about once a second. If it stays shut while the ring's 1 MiB is read, the kernel ends the connection.

`control` sets no timeout. `plain` sets it, on plain TCP.
"""

import time

from rig.pair import CONTROL, End, NotSetUp, connect, has_ring_bytes, run

READ = """def read():
    count, end = 0, time.monotonic() + 7
    while isinstance(piece := outcome(lambda: c.recv(8192)), int):
        count += piece
        time.sleep(.064 * (time.monotonic() < end))
    return [count, piece]
0"""
START, REST = 896 << 10, 8 << 20


def main():
    client, server = End("vm0"), End("vm1")
    client(READ)
    # The channel's pool must first have grown.
    for _ in range(10):
        connect(client, server)
        server(f"for _ in range({START >> 14}): c.sendall(bytes(16384)); time.sleep(.002)\n0")
        if has_ring_bytes(client):
            break
        client("c.close()"), server("c.close()"), time.sleep(0.1)
    else:
        raise NotSetUp("the ring did not take the answer's start")
    if not CONTROL:
        server("c.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 3000)")
    client.tell("read()")
    wrote = server(f"c.sendall(bytes({REST}))")
    server("c.close()")
    count, end = client.hear()
    print(f"the server's write gave {wrote or 'no error'}, and the client read {count} of {START + REST} bytes and then {end}")
    return [count, end] != [START + REST, "EOF"]


run(main)
