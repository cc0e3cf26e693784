"""Long replies between two `rig.pair` programs, which have a connection `c`."""

import struct
import time

from rig.pair import warm_onto_rings
from rig.verdict import NotSetUp


def sent_by_tcp(end):
    """How many segments with bytes."""
    return struct.unpack("I", bytes.fromhex(end("c.getsockopt(6, socket.TCP_INFO, 160)[156:].hex()")))[0]


def grow_rings(reader, writer, size):
    """Sends replies of that size until one has lain whole in the ring."""
    for _ in range(100):
        before = sent_by_tcp(writer)
        writer.tell(f"c.sendall(bytes({size}))")
        is_whole = not writer.is_silent(0.3)
        reader(f"c.recv({size}, socket.MSG_WAITALL)"), writer.hear()
        is_whole = is_whole and sent_by_tcp(writer) == before
        warm_onto_rings(reader, writer)
        if is_whole:
            return
        time.sleep(0.05)
    raise NotSetUp("no reply lay whole in the ring")
