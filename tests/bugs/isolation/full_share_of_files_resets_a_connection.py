#!/usr/bin/python3
# Status: fixed
"""Past the limit on the agent's open files, a connection is reset and its bytes are lost.

The agent has a hard limit of 1,024 files. Six VMs, one after the other, each start 60 ordinary processes
that use a socket. Those past the limit stay on TCP, as promised. Then a server in the first VM, whose
connection was on rings before any of that, execs a program outside Nearwire. The agent is alive and idle,
with hundreds of files to spare, yet the exec stalls for 5 s and the connection is reset. Higher limits need
only more processes.

Control: the other five VMs start no processes.
"""

import os
import resource
import socket
import sys
import time

from scenarios.spent_share import workers
from rig.roles import CONTROL, chat, hear, lab, run, start, status, tell


MESSAGE = b"these bytes were confirmed\n"


def data_segments(s):
    return s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:]


def server():
    listener = socket.create_server(("", 7000))
    print("listening")
    s = chat(listener.accept()[0], False)
    input()
    os.dup2(s.fileno(), 0)
    os.execve("/bin/sh", ["sh", "-c", "exec head -n 1 2>&1"], {"PATH": os.environ["PATH"]})


def client(host):
    s = chat(socket.create_connection((host, 7000)), True, 15)
    for _ in range(25):
        if data_segments(s) != data_segments(chat(s, True, 1)):
            time.sleep(0.2)  # the agent may be late
    print("connected")
    input()
    s.sendall(MESSAGE)
    print("sent")
    input()


def main():
    reader = start(0, server)
    assert hear(reader) == "listening"
    writer = start(6, client, lab("addr", "vm0"))
    assert hear(writer) == "connected"
    for index in range(1 if CONTROL else 6):
        assert hear(start(index, workers)) == "started"
    tell(writer)
    assert hear(writer) == "sent"
    figures = status()
    assert figures["totals"]["shm_connections"] == 1
    print(
        "processes with a session, by VM:",
        [vm["processes"] for vm in figures["vms"]],
        "; the agent has",
        len(os.listdir(f"/proc/{figures['worker_pid']}/fd")),
        "of 1024 files open",
    )
    began = time.time()
    tell(reader)
    line = hear(reader)
    print(f"expected: {MESSAGE.decode().strip()!r}\ncame: {line!r} after {time.time() - began:.1f} s")
    return int(line != MESSAGE.decode().strip())


if sys.argv[1:2] != ["role"]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))  # the lab's agents inherit it
run(main, 1, 7)
