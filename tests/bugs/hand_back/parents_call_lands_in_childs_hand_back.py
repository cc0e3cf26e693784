#!/usr/bin/python3
# Status: fixed
"""A busy server forks, and its connection stays on rings beside the idle child. With ring bytes unread, it shuts down, reads an option,
peeks or waits, and it loses its core just before that system call. The child executes a command that inherits the socket,
so the agent recalls the bytes. The call must give what it gives on TCP, and no byte may be lost.

strace holds the agent for a moment before it sends. In `control` the agent is not held up.
"""

import os
import select
from pathlib import Path

import tracing
from rig.commands import until
from rig.pair import CONTROL, End, background, connect, need_ring_bytes, run, warm, warm_onto_rings
from scenarios.held_recall import HeldRecall

SHUTDOWN, GETSOCKOPT, GETPPID, EPOLL_WAIT = 48, 55, 110, 232
TCP_INFO = 11
CALLS = [
    ("c.shutdown(socket.SHUT_WR)", lambda call, *_: call == SHUTDOWN, None),
    ("c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0]", lambda call, *words: (call, words[2]) == (GETSOCKOPT, TCP_INFO), 1),
    ("os.getppid() and c.recv(99, socket.MSG_PEEK).decode()", lambda call, *_: call == GETPPID, "request"),
    ("watched.poll(0)[0][1]", lambda call, *_: call == EPOLL_WAIT, select.EPOLLIN),
]


def fork_launcher():
    """Returns a descriptor by which to have the child execute a command."""
    told, tell = os.pipe()
    if os.fork() == 0:
        os.close(tell)
        os.read(told, 1)
        os.execve("/bin/true", ["true"], {})
    return tell


def goes_wrong(code, is_its_call, expected):
    server, client = End("vm0"), End("vm1")
    connect(server, client, rounds=0)
    "watched" in code and server("watched = select.epoll()\nwatched.register(c, select.EPOLLIN)")
    warm_onto_rings(server, client)
    warm(server, client, 2000)
    tell = server("c.set_inheritable(True)\nfork_launcher()")
    warm_onto_rings(server, client)
    recall = None if CONTROL else HeldRecall(client)
    client("c.send(b'request')")
    need_ring_bytes(server)
    tracing.seize(server.p.pid)
    server.tell(code)
    tracing.run_to_call(server.p.pid, is_its_call)
    with open(f"/proc/{server.p.pid}/fd/{tell}", "w") as child:
        child.write("!")
    recall and recall.await_send()
    if "watched" in code:  # it has the kernel's answer, and looks at that once the recall is over
        tracing.run_to_call(server.p.pid, is_its_call)
        child = Path(f"/proc/{server.p.pid}/task/{server.p.pid}/children").read_text().strip()
        until(lambda: ") Z " in Path(f"/proc/{child}/stat").read_text(), 30, "the command's end")
    tracing.let_go(server.p.pid)
    result = server.hear()
    recall and recall.end()
    server("os.wait()")
    "shutdown" in code or server("c.shutdown(socket.SHUT_WR)")
    client("c.send(b', and more')"), client("c.shutdown(socket.SHUT_WR)")
    read = "read_all(c)"
    results = result, client(read), server(read)
    print(code, "gave %r, the client read %r, and the server read %r" % results)
    return results != (expected, "", "request, and more")


def read_all(c):
    return background(lambda: c.makefile().read())(15)


def main():
    return any([goes_wrong(*each) for each in CALLS])


run(main)
