#!/usr/bin/python3
# Status: fixed
"""A busy server forks, and its connection returns to rings beside the idle child. With ring bytes unread, it shuts down, reads an option,
or peeks on into the kernel's queue, and it loses its core just before that system call. The child executes a command that
inherits the socket. The agent's hand-back must wait for the call, which would otherwise meet a socket that is taken apart.
An epoll wait holds no hand-back off, and must not take one for a hang-up.

strace holds the agent for a moment with the socket disconnected. In `control` the call is not held up.
"""

import os
import select
import subprocess
import time
from pathlib import Path

import tracing
from rig.commands import hear, spawn, until
from rig.lab import status
from rig.pair import CONTROL, End, background, connect, has_ring_bytes, need_ring_bytes, run, warm, warm_onto_rings
from rig.verdict import need

RECVMSG, SHUTDOWN, GETSOCKOPT, EPOLL_WAIT = 47, 48, 55, 232
TCP_INFO = 11
CALLS = [
    ("c.shutdown(socket.SHUT_WR)", lambda call, *_: call == SHUTDOWN, None),
    ("c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0]", lambda call, *words: (call, words[2]) == (GETSOCKOPT, TCP_INFO), 1),
    ("c.recv(99, socket.MSG_PEEK).decode()", lambda call, *_: call == RECVMSG, "request, and more"),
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


def slow_agent():
    """The agent takes a socket apart with connect."""
    words = ["timeout", "20", "strace", "-f", "-etrace=connect", "-einject=connect:delay_exit=200ms", f"-p{status()['worker_pid']}"]
    tracer = spawn(*words, stderr=subprocess.STDOUT)
    need(b"attached" in tracer.stdout.readline(), "cannot trace the agent")
    return tracer


def goes_wrong(code, is_its_call, expected):
    server, client = End("vm0"), End("vm1")
    connect(server, client, rounds=0)
    "watched" in code and server("watched = select.epoll()\nwatched.register(c, select.EPOLLIN)")
    warm_onto_rings(server, client)
    warm(server, client, 2000)
    tell = server("c.set_inheritable(True)\nfork_launcher()")
    warm_onto_rings(server, client)
    client("c.send(b'request')")
    need_ring_bytes(server)
    client("c.sendto(b', and more', c.getpeername())")  # with an address, it goes over TCP
    until(lambda: not has_ring_bytes(server), 20, "the bytes on TCP")
    tracing.seize(server.p.pid)
    server.tell(code)
    tracing.run_to_call(server.p.pid, is_its_call)
    tracer = None if CONTROL else slow_agent()
    with open(f"/proc/{server.p.pid}/fd/{tell}", "w") as child:
        child.write("!")
    end = time.monotonic() + 2  # for a disconnect that need not come
    while tracer and time.monotonic() < end and "AF_UNSPEC" not in hear(tracer, 0.1):
        pass
    if "watched" in code:  # it has the kernel's answer, and looks at that once the hand-back is over
        tracing.run_to_call(server.p.pid, is_its_call)
        child = Path(f"/proc/{server.p.pid}/task/{server.p.pid}/children").read_text().strip()
        until(lambda: ") Z " in Path(f"/proc/{child}/stat").read_text(), 30, "the command's end")
    tracing.let_go(server.p.pid)
    result = server.hear()
    tracer and (tracer.terminate(), tracer.communicate())
    server("os.wait()")
    "shutdown" in code or server("c.shutdown(socket.SHUT_WR)")
    client("c.shutdown(socket.SHUT_WR)")
    read = "read_all(c)"
    results = result, client(read), server(read)
    print(code, "gave %r, the client read %r, and the server read %r" % results)
    return results != (expected, "", "request, and more")


def read_all(c):
    return background(lambda: c.makefile().read())(15)


def main():
    return any([goes_wrong(*each) for each in CALLS])


run(main)
