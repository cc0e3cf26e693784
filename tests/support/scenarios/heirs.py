"""The two ends of the scripts in which a program outside Nearwire waits on a server's epoll set."""

import os
import select
import socket
import subprocess
import sys

from rig.ends import ADDRESS, LISTENER, PORT, chat, meet


def outsider(code, *descriptors):
    return subprocess.Popen([sys.executable, "-c", code], env={}, text=True, stdin=subprocess.PIPE,
                            stdout=subprocess.PIPE, pass_fds=descriptors)


def hears_of_new_connection(s, lend):
    """`lend` gets the set, and returns a process that says it is ready, reads a line and prints a count of events."""
    loop = select.epoll()
    heir = lend(loop.fileno())
    heir.stdout.readline()
    s.close()
    s = LISTENER.accept()[0]
    loop.register(s, select.EPOLLIN)
    chat(s, False, 3000)
    meet(), meet()
    os.write(heir.stdin.fileno(), b"\n")
    events = heir.stdout.readline().strip()
    meet()
    return f"events: {events}"


def client(s, trigger):
    s.recv(1), s.close()
    s = socket.create_connection((ADDRESS, PORT))
    chat(s, True, 3000)
    meet()
    s.send(b"request")
    meet(), meet()  # The second keeps the socket open, since its FIN would be an event.
