#!/usr/bin/python3
# Open: this test is expected to fail.
"""A server's epoll set goes through exec to a shell outside Nearwire, which leaves a child behind and exits.
The server's socket goes back to rings, and that child, which waits on the set, never hears of its bytes.

Control: the shell waits for its child.
"""

import os
import select
import subprocess
import sys

from ends import chat, meet, run


WAITER = "import select; print('ready', flush=True); input(); print(len(select.epoll.fromfd(%d).poll(3)))"


def server(s, trigger):
    loop, (orders, boss) = select.epoll(), os.pipe()
    loop.register(s, select.EPOLLIN)
    line = f'exec 9<&0; "$0" -c "$1" <&9 & {"" if trigger else "wait"}'
    shell = subprocess.Popen(["/bin/sh", "-c", line, sys.executable, WAITER % loop.fileno()], env={},
                             stdin=orders, stdout=subprocess.PIPE, pass_fds=[loop.fileno()], text=True)
    shell.stdout.readline()
    if trigger:
        shell.wait()
    for _ in range(5):
        chat(s, False)
    meet(), meet()
    os.write(boss, b"\n")
    return f"events: {shell.stdout.readline().strip()}"


def client(s, trigger):
    for _ in range(5):
        chat(s, True)
    meet()
    s.send(b"request")
    meet()


def is_right(said):
    return said == "events: 1"


run(is_right)
