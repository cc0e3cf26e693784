#!/usr/bin/python3
# Status: fixed
"""A busy server has an idle child, and its client has not read its last words. With the agent frozen, the server passes the socket on,
and so recalls its ring. It loses its core just before the send, and the child wakes. The child must not take
its parent for dead, and send the bytes too, or reset the connection.

In `control` the child wakes afterwards.
"""

import os

import tracing
from rig.commands import until
from rig.pair import CONTROL, End, connect, has_ring_bytes, need_ring_bytes, nw, run, warm, warm_onto_rings

SENDMSG = 46


def fork_asker(c):
    """Returns a descriptor by which to have the child make a call."""
    told, tell = os.pipe()
    if os.fork() == 0:
        os.close(tell)
        os.read(told, 1)
        os._exit(not c.getpeername())
    return tell


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    warm(server, client, 2000)
    tell = server("ends = socket.socketpair()\nfork_asker(c)")
    warm_onto_rings(server, client)
    server("c.send(b'words')")
    need_ring_bytes(client)
    number = server("c.fileno()")
    nw("lab", "pause", "host0")
    tracing.seize(server.p.pid)
    server.tell("socket.send_fds(ends[0], [b'!'], [c.fileno()])")
    tracing.run_to_call(server.p.pid, lambda call, descriptor, *rest: (call, descriptor) == (SENDMSG, number))
    CONTROL and (tracing.let_go(server.p.pid), server.is_silent(20))
    with open(f"/proc/{server.p.pid}/fd/{tell}", "w") as child:
        child.write("!")
    until(lambda: not has_ring_bytes(client), 2)  # for bytes that must not come yet
    tracing.let_go(server.p.pid)
    server.hear(), server("os.wait()")
    nw("lab", "resume", "host0")
    server("c.shutdown(socket.SHUT_WR)")
    print("the client read", got := client("c.makefile().read()"))
    return got != "words"


run(main)
