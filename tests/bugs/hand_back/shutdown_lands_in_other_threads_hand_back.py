#!/usr/bin/python3
# Status: fixed
"""A server has unread ring bytes. One thread shuts the socket down for writing, and loses its core just before that
system call. Another thread starts a command that inherits the socket. The call lands in the agent's recall, and must take effect.

strace holds the agent for a moment before it sends. In `control` the shutdown ends first.
"""

import time

import tracing
from rig.pair import CONTROL, PLAIN, End, connect, need_ring_bytes, run
from scenarios.held_recall import HeldRecall

SHUTDOWN = 48


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    recall = None if PLAIN else HeldRecall(client)
    client("c.send(b'request')")
    need_ring_bytes(server)
    tell = server("told, tell = os.pipe()\ntell")
    server("command = background(lambda: os.read(told, 1) and subprocess.call(['/bin/true'], stdin=c, env={}))\n0")
    tracing.seize(server.p.pid)
    server.tell("c.shutdown(socket.SHUT_WR)")
    tracing.run_to_call(server.p.pid, lambda call, *arguments: call == SHUTDOWN)
    if CONTROL:
        tracing.let_go(server.p.pid), server.is_silent(15)
    with open(f"/proc/{server.p.pid}/fd/{tell}", "w") as thread:
        thread.write("!")
    recall.await_send() if recall else time.sleep(0.1)
    tracing.let_go(server.p.pid)
    result = server.hear()
    recall and recall.end()
    server("command(15)")
    end = client("background(lambda: c.recv(100))(10)")
    print(f"shutdown gave {result or 0}, and the client's read {end}")
    return (result, end) != (None, "EOF")


run(main)
