#!/usr/bin/python3
# Status: fixed
"""A thread sleeps in select for a connection's bytes, and for room in a Unix socket whose reader has shut down. The reader's close
makes room, and the select sleeps on.

`control` leaves the shutdown out.
"""

from rig.pair import CONTROL, End, connect, run
from scenarios.sleepers import put_to_sleep

SELECT = "[len(ready) for ready in select.select([c], [writer], [])]"


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    a("writer, reader = socket.socketpair()\nfill(writer)")
    CONTROL or a("reader.shutdown(socket.SHUT_RDWR)")
    put_to_sleep(a, SELECT)
    b("c.send(b'x')")
    for_bytes = a("result(15)")
    a("c.recv(1)"), put_to_sleep(a, SELECT)
    print("select gave", for_bytes, "and", for_room := a("reader.close()\nresult(15)"))
    return (for_bytes, for_room) != ([1, 0, 0], [0, 1, 0])


run(main)
