#!/usr/bin/python3
# Status: fixed
"""A busy server forks, and its connection stays on rings beside the idle child. It has unread ring bytes when it
makes a write that goes over TCP, as a spill does, and it loses its core just before that system call. The child
executes a command that inherits the socket, so the agent recalls those bytes. Both streams must be whole.

strace holds the agent for a moment before it sends. In `control` the agent is not held up.
"""

import os

import tracing
from rig.pair import CONTROL, PLAIN, End, connect, need_ring_bytes, run, warm, warm_onto_rings
from scenarios.held_recall import HeldRecall

SENDTO = 44


def fork_launcher():
    """Returns a descriptor by which to have the child execute a command."""
    told, tell = os.pipe()
    if os.fork() == 0:
        os.close(tell)
        os.read(told, 1)
        os.execve("/bin/true", ["true"], {})
    return tell


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    warm(server, client, 2000)
    tell = server("c.set_inheritable(True)\nfork_launcher()")
    warm_onto_rings(server, client)
    recall = None if PLAIN or CONTROL else HeldRecall(client)
    client("c.send(b'request')")
    need_ring_bytes(server)
    server("c.send(b'one '); peer = c.getpeername()\n0")
    tracing.seize(server.p.pid)
    server.tell("c.sendto(b'two ', peer)")  # with an address, it goes over TCP
    tracing.run_to_call(server.p.pid, lambda call, *arguments: call == SENDTO and arguments[2] == 4)
    with open(f"/proc/{server.p.pid}/fd/{tell}", "w") as child:
        child.write("!")
    recall and recall.await_send()
    tracing.let_go(server.p.pid)
    written = server.hear()
    recall and recall.end()
    server("os.wait()")
    server("c.send(b'three')"), server("c.shutdown(socket.SHUT_WR)"), client("c.shutdown(socket.SHUT_WR)")
    read = "c.settimeout(15)\nc.makefile().read()"
    results = written, client(read), server(read)
    print("the write gave %r, the client read %r, and the server read %r" % results)
    return results != (4, "one two three", "request")


run(main)
