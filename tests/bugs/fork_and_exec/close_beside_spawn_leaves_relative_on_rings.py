#!/usr/bin/python3
# Status: fixed
"""A server forks a worker, and both hold the connection, on TCP. The server starts a command with it as standard
input. The child waits to open a FIFO when another thread closes the server's own descriptor. So the exec finds no
record of the socket, and does not count as a change of hands. The worker goes on talking, and takes rings. Later the
client sends "first " and "second", and the command, which alone reads by then, gets only the latter.

`control` closes the descriptor after the spawn.
"""

import os
import tempfile
import time
from pathlib import Path

from rig.commands import until
from rig.pair import CONTROL, End, connect, load_library, run

OPENAT = "257"
SOURCE = """
#include <fcntl.h>
#include <spawn.h>
extern char** environ;
int start(int socket, const char* output, char* line) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket, 0);
  posix_spawn_file_actions_addopen(&actions, 1, output, O_WRONLY, 0);
  return posix_spawn(0, "/bin/sh", &actions, 0, (char*[]){"sh", "-c", line, 0}, environ);
}
"""


def child_waits_for_fifo(pid):
    children = [child for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split()]
    return any(Path(f"/proc/{child}/syscall").read_text().split()[0] == OPENAT for child in children)


def fork_worker(c):
    if os.fork() == 0:
        while (byte := c.recv(1)) and c.send(byte) and byte != b"q":
            pass
        time.sleep(60)
        os._exit(0)


def main():
    server, client = End("vm0"), End("vm1")
    load_library(server, SOURCE)
    connect(server, client)
    server("fork_worker(c)")
    with tempfile.TemporaryDirectory() as folder:
        os.mkfifo(fifo := f"{folder}/output"), os.mkfifo(go := f"{folder}/go")
        line = f"read word < {go}; exec cat".encode()
        server(f"started = background(lambda: library.start(c.fileno(), {fifo.encode()}, {line}))\n0")
        until(lambda: child_waits_for_fifo(server.p.pid), 20, "the child's open")
        CONTROL or server("c.close()")
        with open(fifo) as output:
            server("started(15)"), server("c.close()")
            client("for byte in [b'x'] * 3000 + [b'q']: c.send(byte); c.recv(1); time.sleep(.0003)\n0")
            client("c.send(b'first ')")
            client("c.sendto(b'second', c.getpeername())")  # with an address it goes over TCP, as a spill does
            client("c.shutdown(socket.SHUT_WR)")
            Path(go).write_text("go\n")
            got = output.read()
    print(f"cat read {got!r} and ended with {server('os.wait()[1]')}")
    return got != "first second"


run(main)
