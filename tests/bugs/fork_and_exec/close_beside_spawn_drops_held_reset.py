#!/usr/bin/python3
# Status: fixed
"""A client sends its last words over TCP, and is killed on the server's unread ring bytes. The server starts `cat`
with the connection as standard input. The child waits to open a FIFO when another thread closes the server's own
descriptor. The reset is only in the guest's record of the socket, which the close drops.

`control` closes the descriptor after the spawn.
"""

import os
import tempfile
from pathlib import Path

from rig.commands import until
from rig.pair import CONTROL, End, connect, load_library, need_ring_bytes, run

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


def main():
    server, client = End("vm0"), End("vm1")
    load_library(server, SOURCE)
    connect(server, client)
    server("c.send(b'never read')")
    need_ring_bytes(client)
    client("c.sendto(b'last words', c.getpeername())")  # with an address it goes over TCP, as a spill does
    client.kill()
    until(lambda: " 01 " not in Path(f"/proc/{server.p.pid}/net/tcp").read_text(), 20, "the FIN")
    with tempfile.TemporaryDirectory() as folder:
        os.mkfifo(fifo := f"{folder}/output")
        server(f"started = background(lambda: library.start(c.fileno(), {fifo.encode()}, b'exec cat'))\n0")
        until(lambda: child_waits_for_fifo(server.p.pid), 20, "the child's open")
        CONTROL or server("c.close()")
        with open(fifo) as output:
            server("started(15)"), server("c.close()")
            got = output.read()
    status = server("os.wait()[1]")
    print(f"cat read {got!r}, and then {'an error' if status else 'a clean end of file'}")
    return got != "last words" or status == 0


run(main)
