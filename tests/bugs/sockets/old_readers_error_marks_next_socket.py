#!/usr/bin/python3
# Status: fixed
"""A client has a reader thread. It gives up on a silent server: it closes the socket and connects anew, which gives the same
descriptor number. The old server is restarted, so the old thread's recv ends with ECONNRESET. When the new server is later
killed with the client's bytes unread in a ring, the client reads a clean end of file, where TCP gives ECONNRESET.

after_direct_error looks the number up after the call, and notes Fact::kHasFailed on the new socket.

`control` connects before it closes, and so gets another number.
"""
import time
from rig.pair import CONTROL, End, connect, need_ring_bytes, run, warm_onto_rings


def main():
    client, old, new = End("vm0"), End("vm1"), End("vm1")
    connect(client, old, rounds=0)
    client("first = c; c.send(b'request'); reader = background(lambda: first.recv(1)); time.sleep(.3)\n0")
    if not CONTROL:
        client("first.close()")
    connect(client, new, rounds=0)
    client("first.close()")
    old.kill()
    print("the old read gave", client("reader()"))
    warm_onto_rings(client, new)
    client("c.send(bytes(1000))")
    need_ring_bytes(new)
    new.kill()
    time.sleep(0.5)
    print("the new read gave", result := client("c.recv(1)"))
    return result != "ECONNRESET"


run(main)
