#!/usr/bin/python3
# Status: fixed
"""A vfork child puts a connection at a number that is an epoll set in its parent, as Go's ExtraFiles does. The next
program then misses the unread ring bytes. `control` chooses a number that is a pipe there.
"""

import os
import select

from rig.pair import CONTROL, End, connect, need_ring_bytes, run


def spawn_reader(c, is_control):
    with select.epoll() as poller:
        number = os.pipe()[0] if is_control else poller.fileno()
        words = ["sh", "-c", f'test "$(timeout 5 head -c6 <&{number})" = unread']
        actions = [(os.POSIX_SPAWN_DUP2, c.fileno(), number)]
        return os.waitpid(os.posix_spawn("/bin/sh", words, {}, file_actions=actions), 0)[1]


def main():
    parent, peer = End("vm0"), End("vm1")
    connect(parent, peer)
    peer("c.send(b'unread')")
    need_ring_bytes(parent)
    print("the next program ended with", status := parent(f"spawn_reader(c, {CONTROL})"))
    return status != 0


run(main)
