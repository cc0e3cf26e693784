#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A client that is not root has set SO_RCVBUF. Its server writes more to the ring than twice net.core.rmem_max, and is killed.
The client's child must read it all, and then an end of file. Debian's kernel has a low limit by default.

In `control` the client stays root.
"""

from pathlib import Path

from rig.commands import nw, until
from rig.pair import CONTROL, End, connect, has_ring_bytes, run, warm_onto_rings
from rig.verdict import Missed, need
from scenarios.last_words import READ

SIZE = 600_000


def leave_in_ring(client, server):
    """The ring grows with the replies that are read. The agent stays paused, lest it recall the last."""
    for _ in range(20):
        server.tell(f"c.sendall(b'x' * {SIZE})")
        client(f"c.recv({SIZE}, socket.MSG_WAITALL)"), server.hear()
        warm_onto_rings(client, server)
        nw("lab", "pause", "host0")
        server.tell(f"c.sendall(b'x' * {SIZE})")
        if not server.is_silent(2) and has_ring_bytes(client):
            return
        nw("lab", "resume", "host0")
        client(f"c.recv({SIZE}, socket.MSG_WAITALL)"), server.hear()
    raise Missed("no reply lay whole in the ring")


def main():
    need(2 * int(Path("/proc/sys/net/core/rmem_max").read_text()) < SIZE, "net.core.rmem_max is too large")
    client, server = End("vm0"), End("vm1")
    CONTROL or client("os.setuid(65534)")
    connect(client, server), client(READ)
    client("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 200_000)")
    leave_in_ring(client, server)
    server.kill()
    nw("lab", "resume", "host0")
    until(lambda: " 01 " not in Path(f"/proc/{client.p.pid}/net/tcp").read_text(), 60, "the connection's end")
    print("the child read", came := client("start_child(lambda: (len((got := read(c))[0]), got[1]))()"))
    return came != [SIZE, "EOF"]


run(main)
