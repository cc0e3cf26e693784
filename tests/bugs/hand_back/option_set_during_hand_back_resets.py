#!/usr/bin/python3
# Status: fixed
"""A server has an unread request in its ring, and a backlog to send. It forks and executes `true`, which inherits the
socket, so the agent recalls the request. Meanwhile both ends set TCP_NOTSENT_LOWAT, which a recall may change for a moment.
They must keep their values, and the request must come.

strace holds the agent for a moment before it sends. In `control` the option is set after the command.
"""

import os

from rig.pair import CONTROL, PLAIN, End, connect, need_ring_bytes, run
from scenarios.held_recall import HeldRecall

OPTION = "socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT"


def start_command(c):
    c.set_inheritable(True)
    if os.fork() == 0:
        os.execve("/bin/true", ["true"], {})


def one_round(has_backlog):
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    has_backlog and server("fill(c)")
    recall = None if PLAIN or CONTROL else HeldRecall(client)
    client("c.send(b'request')")
    need_ring_bytes(server)
    server("start_command(c)")
    recall and recall.await_send()
    CONTROL and server("os.wait()")
    server(f"c.setsockopt({OPTION}, 16384)"), client(f"c.setsockopt({OPTION}, 16384)")
    CONTROL or server("os.wait()")
    recall and recall.end()
    results = server(f"c.getsockopt({OPTION})"), client(f"c.getsockopt({OPTION})"), server("c.recv(100)")
    print(f"with {'a' if has_backlog else 'no'} backlog, the options read %s and %s, and a read gives %s" % results)
    return results != (16384, 16384, 7)


run(lambda: any([one_round(True), one_round(False)]))
