#!/usr/bin/python3
# Status: fixed
"""A client peeks at an answer of 100 kB. The server then shuts down, which recalls those bytes over a link of 10 Mbit/s.
The client's read of that many bytes must give them all.

In `control` the server does not shut down.
"""

from rig.commands import nw
from rig.pair import CONTROL, End, connect, need_ring_bytes, run, warm_onto_rings

SIZE = 100_000


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    for _ in range(20):
        server.tell("c.sendall(bytes(SIZE))"), client("time.sleep(0.01)\nc.recv(SIZE, socket.MSG_WAITALL)"), server.hear()
    nw("lab", "exec", "--plain", "vm1", "--", *"tc qdisc add dev eth0 root tbf rate 10mbit burst 4kb limit 8mb".split())
    warm_onto_rings(client, server)
    server("c.sendall(bytes(SIZE))")
    shown = client("c.recv(SIZE, socket.MSG_PEEK | socket.MSG_WAITALL)")
    need_ring_bytes(client)
    CONTROL or server("c.shutdown(socket.SHUT_WR)")
    print(f"the peek showed {shown} bytes, and the read gave", came := client("c.recv(SIZE)"))
    return came != shown


run(main)
