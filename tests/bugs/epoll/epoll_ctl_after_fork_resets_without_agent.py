#!/usr/bin/python3
# Status: fixed
"""An epoll server forks a child that only exits. With the agent frozen, it changes the events of a socket that has an unread
request. That takes 5 s, and resets the connection. With the agent running, the connection stays on TCP for good.

`control` leaves the change out.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run
from scenarios.served import returns_to_rings


def change_after_fork(a, b, is_frozen):
    a("c.send(b'request')")
    need_ring_bytes(b)
    b("os.waitpid(os.fork() or os._exit(0), 0)")
    if is_frozen:
        nw("lab", "pause", "host0")
    if not CONTROL:
        b("e.modify(c, select.EPOLLIN | select.EPOLLRDHUP)")
    got = b("len(e.poll(5))"), b("c.recv(9)"), b("c.send(b'reply')"), a("c.recv(9)")
    print("the wait, the read, the write and the peer's read gave", got)
    return got == (1, 7, 5, 5)


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    b("e = select.epoll(); e.register(c, select.EPOLLIN)\n0")
    is_right = returns_to_rings(a, b) and change_after_fork(a, b, False) and returns_to_rings(a, b)
    return not (is_right and change_after_fork(a, b, True))


run(main)
