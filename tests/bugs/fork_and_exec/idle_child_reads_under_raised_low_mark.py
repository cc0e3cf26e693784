#!/usr/bin/python3
# Status: fixed
"""A busy server forks, and its connection returns to rings beside the idle child. After a burst the guest grows the
receive buffer, by raising SO_RCVLOWAT for a moment. The server loses its core in that moment, within a write, and the
child begins a blocking read. The kernel takes the raised mark as that read's target. The server runs on, and the
client sends a short request, which the child must get.

In `control` the child begins its read after the server's write.
"""

import os
import select
import socket
import time

import tracing
from rig.pair import CONTROL, PLAIN, End, connect, run, warm, warm_onto_rings

WRITE, SETSOCKOPT = 1, 54
BURST = 200_000


def fork_reader(c):
    """Returns a descriptor by which to have the child read, and one that gives what it has read."""
    (told, tell), (heard, say) = os.pipe(), os.pipe()
    if os.fork() == 0:
        os.close(tell)
        os.read(told, 1)
        os.write(say, c.recv(65536))
        os._exit(0)
    return tell, heard


def hear_child(heard):
    return os.read(heard, 100).decode() if select.select([heard], [], [], 10)[0] else "nothing in 10 s"


def stop_with_raised_mark(server, code):
    """False if the code ends first. The server is stopped in either case."""
    calls = []

    def is_wanted(call, *arguments):
        calls.append(call)
        return (call, arguments[0]) == (WRITE, 1) or (call, *arguments[1:3]) == (SETSOCKOPT, 1, socket.SO_RCVLOWAT)

    tracing.seize(server.p.pid)
    server.tell(code)
    for _ in ("entry", "exit"):
        tracing.run_to_call(server.p.pid, is_wanted)
    return calls[-1] == SETSOCKOPT


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    warm(server, client, 2000)
    tell, heard = server("fork_reader(c)")
    for _ in range(10):  # until the pool has grown
        warm_onto_rings(server, client)
        client(f"c.sendall(bytes({BURST}))")
        if stop_with_raised_mark(server, f"c.recv({BURST}, socket.MSG_WAITALL); time.sleep(0.05)\nc.send(b'!')") or PLAIN:
            break
        tracing.let_go(server.p.pid), server.hear(), client("c.recv(1)")
    else:
        print("the mark was never raised")
        return False
    if CONTROL:
        tracing.let_go(server.p.pid), server.hear()
    with open(f"/proc/{server.p.pid}/fd/{tell}", "w") as child:
        child.write("!")
    time.sleep(1)
    if not CONTROL:
        tracing.let_go(server.p.pid), server.hear()
    client("c.recv(1)"), client("c.send(b'request')")
    got = server(f"hear_child({heard})")
    print("the child read", got)
    return got != "request"


run(main)
