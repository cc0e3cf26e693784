#!/usr/bin/python3
# Status: fixed
"""A hand-back asks only once for a reset that it may have dropped, so one more lost packet hangs the reader.

A client that has shut down for writing has an answer unread in its ring, and passes the socket on. The server
has closed with the request unread. A firewall rule stands in for the guard and drops that reset. It also
drops the one that the hand-back's probe draws. In the control it drops only the first.
"""

import socket
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    hear,
    in_ring,
    lab,
    need_ring,
    read_to_end,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)

FIN_WAIT2 = 5


def client(host):
    s = connected(host)
    s.sendall(b"request")
    s.recv(1, socket.MSG_PEEK)
    s.shutdown(socket.SHUT_WR)
    while s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != FIN_WAIT2:
        time.sleep(0.01)
    print("unread", in_ring(s))
    wait_to_be_told()
    one, other = socket.socketpair()
    socket.send_fds(one, [b"."], [s.fileno()]), s.close()
    passed = socket.recv_fds(other, 1, 1)[1][0]
    print("passed")
    print(read_to_end(passed, 10))


def server():
    s = accepted()
    s.recv(1, socket.MSG_PEEK)
    s.sendall(b"A" * 100)
    wait_to_be_told()
    s.close()
    print("closed")
    wait_to_be_told()


def drop_resets(count):
    chain = f"type filter hook input priority 0; tcp flags & rst != 0 numgen inc mod 1000 < {count} drop;"
    lab("exec", "--plain", "vm1", "--", "nft", "table ip lossy { chain input { %s }; }" % chain)


def case():
    drop_resets(1 if CONTROL else 2)
    writer = start(0, server)
    expect(writer, "listening")
    reader = start(1, client, address(0))
    need_ring(expect(reader, "unread"))
    time.sleep(2)  # an agent that has just started sends keepalives of its own
    tell(writer), expect(writer, "closed")
    tell(reader), expect(reader, "passed")
    return verdict("100 A, then ECONNRESET", hear(reader, 30))


run(case)
