#!/usr/bin/python3
# Status: fixed
"""A server writes a long answer and closes, and its client reads steadily, at 128 KB/s. If the window stays shut while the
ring is read, the kernel gives the closed socket up, and the client gets a reset in place of the answer's end.

That takes minutes by default. TCP_RTO_MAX_MS, of Linux 6.15, makes it about 3 s. An older kernel cannot show the bug here.

`control` does not set that option. `plain` sets it, on plain TCP.
"""

import time

from rig.pair import CONTROL, End, NotSetUp, connect, has_ring_bytes, outcome, run

TCP_RTO_MAX_MS = 44
START, REST = 896 << 10, 448 << 10


def read(c):
    count, end = 0, time.monotonic() + 7
    while isinstance(piece := outcome(lambda: c.recv(8192)), int):
        count += piece
        time.sleep(0.064 * (time.monotonic() < end))
    return [count, piece]


def main():
    client, server = End("vm0"), End("vm1")
    # The channel's pool must first have grown.
    for _ in range(10):
        connect(client, server)
        server(f"for _ in range({START >> 14}): c.sendall(bytes(16384)); time.sleep(.002)\n0")
        if has_ring_bytes(client):
            break
        client("c.close()"), server("c.close()"), time.sleep(0.1)
    else:
        raise NotSetUp("the ring did not take the answer's start")
    if not CONTROL and server(f"c.setsockopt(socket.IPPROTO_TCP, {TCP_RTO_MAX_MS}, 1500)"):
        print("this kernel has no TCP_RTO_MAX_MS")
    client.tell("read(c)")
    wrote = server(f"c.sendall(bytes({REST}))")
    server("c.close()")
    count, end = client.hear()
    print(f"the server's write gave {wrote or 'no error'}, and the client read {count} of {START + REST} bytes and then {end}")
    return [count, end] != [START + REST, "EOF"]


run(main)
