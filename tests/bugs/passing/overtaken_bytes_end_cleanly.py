#!/usr/bin/python3
# Status: fixed
"""With no backstop, a program outside Nearwire takes a server's socket and writes B, which its kernel holds back. The server
writes C to its ring, and the client reads that. The run then ends in each way that it can, with the ring empty.
The client must get an error, and never a clean end.
"""

import socket

from rig.commands import nw
from rig.pair import End, connect, run
from rig.verdict import Missed
from scenarios.last_words import READ

PIDFD_GETFD = 438
OUTSIDE = ["sh", "-c", 'shift 3; exec "$@"', "sh"]  # It drops `nearwire run --`.
ENDS = {
    "a close": lambda server, taker: (taker("c.close()"), server("c.close()")),
    "a shutdown": lambda server, taker: server("c.shutdown(socket.SHUT_WR)"),
    "a write to TCP": lambda server, taker: server("c.send(b'D', socket.MSG_OOB), c.shutdown(socket.SHUT_WR)"),
    "a child's shutdown": lambda server, taker: server(READ + "\nstart_child(lambda: outcome(lambda: c.shutdown(1)))()"),
    "a kill": lambda server, taker: (taker("c.setsockopt(6, socket.TCP_NODELAY, 1), c.close()"), server.kill()),
    "the taker's shutdown": lambda server, taker: taker("c.shutdown(socket.SHUT_WR)"),
    "the taker's shutdown and a close": lambda server, taker: (taker("c.shutdown(socket.SHUT_WR)"), server("c.close()")),
    "a migration": lambda server, taker: (nw("lab", "migrate", "vm1", "host1"), server("c.shutdown(socket.SHUT_WR)")),
}


def is_wrong(name):
    client, server, taker = End("vm0"), End("vm1"), End("vm1", OUTSIDE)
    client(READ), taker("0"), connect(client, server)
    number = taker(f"ctypes.CDLL(None).syscall({PIDFD_GETFD}, os.pidfd_open({server.p.pid}), {server('c.fileno()')}, 0)")
    taker(f"c = socket.socket(fileno={number})\nc.send(b'B', {socket.MSG_MORE:d})"), server("c.send(b'C')")
    first = client("c.recv(1).decode()")
    if first == "B":
        raise Missed("C did not go by the ring")
    ENDS[name](server, taker)
    rest, end = client("read(c)") if first == "C" else ("", first)
    print(f"with {name}, the client read {first + rest!r}, and then {end}")
    client.kill(), server.kill(), taker.kill()
    return end == "EOF"


run(lambda: any([is_wrong(name) for name in ENDS]))
