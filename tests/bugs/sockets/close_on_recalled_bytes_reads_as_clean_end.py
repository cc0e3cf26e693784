#!/usr/bin/python3
# Status: fixed
"""A server has seen a request arrive, and its VM is paused. The agent recalls the ring, and those packets are dropped. Once the
server runs again it closes, or exits, with the request unread. The client must read a reset, as on TCP.

In `control` the VM is not paused.
"""

import time

from rig.commands import nw
from rig.pair import CONTROL, End, connect, need_ring_bytes, run


def end_after(ending):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("c.send(b'request')")
    need_ring_bytes(server)
    server("c.recv(7, socket.MSG_PEEK)")
    CONTROL or nw("lab", "pause", "vm1")
    time.sleep(4)
    server.tell(ending)
    CONTROL or nw("lab", "resume", "vm1")
    print(f"after {ending} the client reads", came := client("c.recv(1)"))
    return came


run(lambda: {end_after("c.close()"), end_after("os._exit(0)")} != {"ECONNRESET"})
