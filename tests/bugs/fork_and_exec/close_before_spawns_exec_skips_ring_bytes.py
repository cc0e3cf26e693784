#!/usr/bin/python3
# Status: fixed
"""A server starts `cat` with its connection as standard input, and a FIFO as standard output. The child's dup2
is over, and it waits to open the FIFO, when another thread closes the server's own descriptor. The client has
sent "first " by ring, and then sends "second" and a FIN. The command reads "second" and a clean end of file.
A dup2 onto the descriptor does the same. With the agent frozen, the command may fail, but must skip nothing.

`control` closes the descriptor after the spawn.
"""

import os
import tempfile
from pathlib import Path

from rig.commands import until
from rig.pair import CONTROL, End, connect, load_library, need_ring_bytes, nw, run

OPENAT = "257"
SOURCE = """
#include <fcntl.h>
#include <spawn.h>
extern char** environ;
int start_cat(int socket, const char* output) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket, 0);
  posix_spawn_file_actions_addopen(&actions, 1, output, O_WRONLY, 0);
  return posix_spawn(0, "/bin/cat", &actions, 0, (char*[]){"cat", 0}, environ);
}
"""


def child_waits_for_fifo(pid):
    children = [child for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split()]
    return any(Path(f"/proc/{child}/syscall").read_text().split()[0] == OPENAT for child in children)


def spawn_beside(closing, freezes_agent=False):
    """Returns what the command read, and whether it succeeded."""
    server, client = End("vm0"), End("vm1")
    load_library(server, SOURCE)
    connect(server, client)
    client("c.send(b'first ')")
    need_ring_bytes(server)
    if freezes_agent:
        nw("lab", "pause", "host0")
    with tempfile.TemporaryDirectory() as folder:
        os.mkfifo(fifo := f"{folder}/output")
        server(f"started = background(lambda: library.start_cat(c.fileno(), {fifo.encode()}))\n0")
        until(lambda: child_waits_for_fifo(server.p.pid), 20, "the child's open")
        CONTROL or server(closing)
        with open(fifo) as output:
            server("started(15)")
            server("c.close()")
            client("c.send(b'second')")
            client("c.shutdown(socket.SHUT_WR)")
            got = output.read()
    status = server("os.wait()[1]")
    print(f"beside {closing}, cat read {got!r} and ended with {status}")
    return got, status == 0


def main():
    whole = ("first second", True)
    return any(
        [
            spawn_beside("c.close()") != whole,
            spawn_beside("os.dup2(2, c.fileno())") != whole,
            spawn_beside("c.close()", freezes_agent=True) not in (whole, ("", False)),
        ]
    )


run(main)
