#!/usr/bin/python3
# Status: fixed
"""A vfork child is killed as it readies an inherited epoll set, with the set's lock. Its parent hangs at its next use of
the set. `control` kills at the exec.
"""

from scenarios.kills import EXECVE, connect_with_bytes_unread, harm_of_kill
from rig.pair import CONTROL, End, run

EPOLL_CTL = 233
SPAWN_AND_WAIT = "subprocess.call('/bin/true', pass_fds=[e.fileno()])\ne.poll(0)"


def main():
    parent, peer = End("vm0"), End("vm1")
    connect_with_bytes_unread(parent, peer)
    parent("e = select.epoll(); e.register(c, select.EPOLLIN)\ne.poll(0)")
    wanted = EXECVE if CONTROL else EPOLL_CTL
    print(harm := harm_of_kill(parent, peer, lambda call, *rest: call == wanted, spawn=SPAWN_AND_WAIT))
    return harm is not None


run(main, eager=True)
