"""A connection whose client has a long answer unread in its ring."""

import time

from rig.pair import connect, has_ring_bytes
from rig.verdict import NotSetUp

START = 896 << 10


def connect_with_full_ring(client, server, vm="vm1"):
    # The channel's pool must first have grown.
    for _ in range(20):
        connect(client, server, vm)
        # After a spill, TCP alone may not take the whole start.
        for _ in range(2):
            server(f"for _ in range({START >> 15}): c.sendall(bytes(16384)); time.sleep(.002)\n0")
            if not has_ring_bytes(client):
                break
        else:
            return
        client("c.close()"), server("c.close()"), time.sleep(0.1)
    raise NotSetUp("the ring did not take the answer's start")
