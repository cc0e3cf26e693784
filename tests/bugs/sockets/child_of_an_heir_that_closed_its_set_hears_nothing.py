#!/usr/bin/python3
# Open: nothing tells who holds an epoll set.
"""A server's epoll set goes through exec to a program that starts a child, closes the set and lives on. That child
waits on the set, and never hears of a new connection's ring bytes.

Control: the program keeps the set.
"""

import os
import select
import socket
import subprocess
import sys

from ends import ADDRESS, LISTENER, PORT, chat, meet, run

HEIR = """
import os, select
if not os.fork():
    input()
    print(len(select.epoll.fromfd({0}).poll(3)), flush=True)
    os._exit(0)
{1} and os.close({0})
print("ready", flush=True)
os.wait()
"""


def server(s, trigger):
    loop = select.epoll()
    heir = subprocess.Popen([sys.executable, "-c", HEIR.format(loop.fileno(), trigger)], env={}, text=True,
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=[loop.fileno()])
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


run(lambda said: said == "events: 1")
