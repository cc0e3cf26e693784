#!/usr/bin/python3
# Status: open
# Fault: A process forks and ends with a request unread in its ring, and its heir shuts down its own side. If packets to the heir are lost for a second just then, the peer reads `ECONNRESET` on a healthy connection.
# Harm: reset
# Rank: 62
"""A server becomes a daemon with a request unread, while packets to it are dropped. The daemon answers and half-closes.
The client must read the answer and an end of file. The daemon gets the request once the loss is over.

In `control` nothing is dropped.
"""

from rig.commands import run as run_command
from rig.lab import in_vm
from rig.pair import CONTROL, End, connect, need_ring_bytes, run

DROP = "table ip cut { chain input { type filter hook input priority 0; iifname eth0 meta l4proto tcp drop; }; }"


def nft(words):
    CONTROL or run_command(*in_vm("vm1", True), "nft", words)


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("c.send(b'request')"), need_ring_bytes(server)
    nft(DROP)
    server("os.fork() and os._exit(0)\n0"), server.p.wait()
    server("c.send(b'answer'), c.shutdown(socket.SHUT_WR)")
    came = client("time.sleep(0.3)\n[outcome(lambda: c.recv(9)) for _ in range(2)]")
    nft("delete table ip cut")
    print("the client reads", came, "and the daemon", server("c.recv(9)"))
    return came != [6, "EOF"]


run(main)
