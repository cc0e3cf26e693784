#!/usr/bin/python3
# Status: fixed
"""A server's epoll set goes through exec to a shell outside Nearwire, which leaves a child behind and exits.
A new connection in the set takes rings, and that child, which waits on the set, never hears of its bytes.

Control: the shell waits for its child.
"""

import os
import select
import socket
import subprocess
import sys

from rig.ends import ADDRESS, LISTENER, PLAIN, PORT, chat, meet, outside, run


WAITER = "import select; print('ready', flush=True); input(); print(len(select.epoll.fromfd(%d).poll(0)))"


def server(s, trigger):
    loop, (orders, boss) = select.epoll(), os.pipe()
    line = f'exec 9<&0; "$0" -c "$1" <&9 & {"" if trigger else "wait"}'
    shell = subprocess.Popen(["/bin/sh", "-c", line, sys.executable, WAITER % loop.fileno()], env={},
                             stdin=orders, stdout=subprocess.PIPE, pass_fds=[loop.fileno()], text=True)
    shell.stdout.readline()
    if trigger:
        shell.wait()
    s.close()
    s = LISTENER.accept()[0]
    loop.register(s, select.EPOLLIN)
    for _ in range(10):
        chat(s, False)
    if trigger and not PLAIN and " shm " not in outside("ss"):
        print("SETUP: the new connection is not on rings")
    meet(), meet()
    os.write(boss, b"\n")
    events = shell.stdout.readline().strip()
    meet()
    return f"events: {events}"


def client(s, trigger):
    s.recv(1), s.close()
    s = socket.create_connection((ADDRESS, PORT))
    for _ in range(10):
        chat(s, True)
    meet()
    s.send(b"request")
    meet(), meet()  # The second keeps the socket open, since its FIN would be an event.


def is_right(said):
    return said == "events: 1"


run(is_right)
