#!/usr/bin/python3
# Status: fixed
"""A server sends its last words, and is killed on an unread request. Its client has a forked child, which then hands the
socket on. Whoever reads must get the last words before the reset.
In the first two cases the child was idle, and starts a command. In one of them the server has also sent more than the
client has room for. In the third, the client had shut down while the agent was frozen, and has closed its copy.
The child gives the socket to io_uring. It may lose the words, as `killed_writers_bytes_miss_next_holder` shows, but never in silence.
In `control` the server has read the request, so the stream ends cleanly.
"""

import ctypes
import os
import struct
import subprocess

from rig.commands import until
from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run, warm, warm_onto_rings
from rig.lab import status
from rig.roles import read_to_end
from rig.verdict import need

SETUP, REGISTER, REGISTER_FILES = 425, 427, 2


def fork_for(work):
    """Returns a function that has the child do the work, and gives its result."""
    (told, tell), (answered, answer) = os.pipe(), os.pipe()
    if os.fork() == 0:
        os.close(tell)
        os.read(told, 1)
        os._exit(os.write(answer, str(work()).encode()) == 0)
    os.close(answer)
    return lambda: os.write(tell, b"!") and os.read(answered, 99).decode()


def start_command(c):
    return subprocess.run(["/bin/true"], pass_fds=[c.fileno()]).returncode


def register_and_read(c):
    call = ctypes.CDLL(None).syscall
    assert call(REGISTER, call(SETUP, 1, (ctypes.c_uint32 * 30)()), REGISTER_FILES, struct.pack("i", c.fileno()), 1) == 0
    return read_to_end(c.fileno(), 15)


def say_last_words(server, client):
    CONTROL and server("c.recv(99)")
    server("c.send(b'L' * 100)")
    need_ring_bytes(client)


def beside_idle_child(has_backlog):
    client, server = End("vm0"), End("vm1")
    connect(client, server, rounds=0)
    client("watched = select.epoll()\nwatched.register(c, select.EPOLLIN)")
    warm_onto_rings(client, server)
    warm(client, server, 2000)
    client("peer = c.getpeername(); finish = fork_for(lambda: start_command(c))\n0")
    warm_onto_rings(client, server)
    client("c.send(b'request')")
    need_ring_bytes(server)
    say_last_words(server, client)
    has_backlog and server("peer = c.getpeername()\nwhile outcome(lambda: c.sendto(b'M' * 65536, socket.MSG_DONTWAIT, peer)) != 'EAGAIN': pass\n0")
    server.kill()
    until(lambda: status()["channels"] == 0, 20, "the agent's word of the death")
    need(client("finish()") == "0", "the command failed")
    return client("read_to_end(c.fileno(), 15)")


def after_shutdown():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("c.send(b'request')")
    need_ring_bytes(server)
    say_last_words(server, client)
    nw("lab", "pause", "host0")
    client("c.shutdown(socket.SHUT_WR); finish = fork_for(lambda: register_and_read(c))\nc.close()")
    server.kill()
    nw("lab", "resume", "host0")
    return client("finish()")


def main():
    ending = "EOF" if CONTROL else "ECONNRESET"
    results = [beside_idle_child(True), beside_idle_child(False)]
    print(*results, last := after_shutdown(), sep="\n")
    is_whole = all(each.startswith("100 L, ") and each.endswith(ending) for each in results)
    return not is_whole or last not in (f"100 L, then {ending}", "nothing, then ECONNRESET")


run(main)
