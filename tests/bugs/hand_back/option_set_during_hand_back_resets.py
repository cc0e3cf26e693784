#!/usr/bin/python3
# Status: fixed
"""A server has an unread request in its ring, and a backlog to send. It forks and executes `true`, which inherits the
socket, so the agent rebuilds that. Meanwhile the server sets TCP_NOTSENT_LOWAT, which does not go through the gate.
The agent then finds no room to put the backlog back, and drops the connection. With no backlog it undoes the change.

strace holds the agent for a moment with the socket taken apart. In `control` the option is set after the command.
"""

import os
import subprocess

from rig.commands import spawn
from rig.lab import status
from rig.pair import CONTROL, PLAIN, End, connect, need_ring_bytes, run
from rig.verdict import need

OPTION = "socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT"


def start_command(c):
    c.set_inheritable(True)
    if os.fork() == 0:
        os.execve("/bin/true", ["true"], {})


def slow_agent():
    words = ["timeout", "20", "strace", "-f", "-etrace=connect", "-einject=connect:delay_exit=300ms"]
    tracer = spawn(*words, f"-p{status()['worker_pid']}", stderr=subprocess.STDOUT)
    need(b"attached" in tracer.stdout.readline(), "cannot trace the agent")
    return tracer


def one_round(has_backlog):
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    client("c.send(b'request')")
    need_ring_bytes(server)
    has_backlog and server("fill(c)")
    tracer = None if PLAIN or CONTROL else slow_agent()
    server("start_command(c)")
    need(not tracer or any(b"AF_UNSPEC" in line for line in tracer.stdout), "no hand-back")
    CONTROL and server("os.wait()")
    server(f"c.setsockopt({OPTION}, 16384)")
    CONTROL or server("os.wait()")
    tracer and (tracer.terminate(), tracer.wait())
    results = server(f"c.getsockopt({OPTION})"), server("c.recv(100)")
    print(f"with {'a' if has_backlog else 'no'} backlog, the option reads %s, and a read gives %s" % results)
    return results != (16384, 7)


run(lambda: any([one_round(True), one_round(False)]))
