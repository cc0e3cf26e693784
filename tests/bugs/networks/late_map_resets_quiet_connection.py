#!/usr/bin/python3
# Status: open
# Fault: A BPF socket map takes a quiet socket that is on rings, and sends bytes by it. The connection is reset, although no ring byte has overtaken them. Release 0.5.0 delivered them.
# Harm: reset
# Rank: 78
# Why: Neither end can tell these bytes from ones that the ring has overtaken.
"""Every ring byte has been read long before the map sends. The reader waits for the map's bytes, or it reads only
after the writer has added some of its own.

`control`: the sockets are put in the map before their first byte.
"""

import sys
import time
from pathlib import Path

import harness
from rig.pair import CONTROL, End, connect, run

sys.path.append(str(Path(harness.__file__).parents[1] / "rerouting"))
from foreign_map import ForeignMap  # noqa: E402

OUTLET = bytes(8)


def is_reset(reader_waits):
    inlet, other, outlet, reader = End("vm0"), End("vm1"), End("vm0"), End("vm1")
    connect(inlet, other, rounds=0), connect(outlet, reader, rounds=0 if CONTROL else None)
    inlet.pid, outlet.pid = inlet.p.pid, outlet.p.pid
    read = "came = background(lambda: c.recv(2, socket.MSG_WAITALL).decode())\n0"
    reader_waits and reader(read)
    time.sleep(1.1)
    foreign = ForeignMap("forward")
    foreign.add(inlet), foreign.add(outlet, OUTLET)
    inlet("c.send(b'a')")
    time.sleep(1.1)
    outlet("outcome(lambda: c.send(b'b'))")
    reader_waits or reader(read)
    print("sent 'a' by the map and a second later 'b', and there came", repr(came := reader("came()")))
    return came != "ab"


run(lambda: is_reset(reader_waits=True) | is_reset(reader_waits=False))
