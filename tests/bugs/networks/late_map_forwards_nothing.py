#!/usr/bin/python3
# Status: fixed
"""A map that forwards each arrival takes a proxy's socket, which is on rings. The proxy makes no call.

`control`: the map takes it before its first byte.
"""

import sys
from pathlib import Path

import harness
from rig.pair import CONTROL, End, connect, run

sys.path.append(str(Path(harness.__file__).parents[1] / "rerouting"))
from foreign_map import ForeignMap  # noqa: E402

OUTLET = bytes(8)


def is_never_forwarded():
    outlet, reader, writer, inlet = End("vm0"), End("vm1"), End("vm0"), End("vm1")
    connect(outlet, reader, rounds=0), connect(writer, inlet, rounds=0 if CONTROL else None)
    outlet.pid, inlet.pid = outlet.p.pid, inlet.p.pid
    foreign = ForeignMap("forward_on_arrival")
    foreign.add(outlet, OUTLET), foreign.add(inlet)
    writer("c.send(b'a'), c.send(b'b')")
    heard = reader("c.recv(2, socket.MSG_WAITALL).decode() if select.select([c], [], [], 20)[0] else ''")
    print("sent 'ab' to the proxy, and there came", repr(heard))
    return heard != "ab"


run(is_never_forwarded)
