#!/usr/bin/python3
# Status: open
# Fault: An edge-triggered watch for writing gets one more `EPOLLOUT` than on TCP, after a write for which Nearwire enlarges the socket's send buffer. The socket is writable then.
# Harm: results
# Rank: 11
# Why: The kernel wakes a socket's watchers at every change of that buffer, and an edge that is swallowed by mistake is a hang.
"""A client has had its edge for room, and writes more than its ring is so far allowed to hold. `control` writes one byte."""

from rig.pair import CONTROL, End, connect, run


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("e = select.epoll()\ne.register(c, select.EPOLLIN | select.EPOLLOUT | select.EPOLLET)\nwhile e.poll(0.1): pass\n0")
    size = client("c.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)")
    client(f"c.send(bytes({1 if CONTROL else size * 2 // 3}))")
    edges = client("e.poll(0.2)")
    print("the buffer went from", size, "to", client("c.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)"), "with the edges", edges)
    return edges != []


run(main)
