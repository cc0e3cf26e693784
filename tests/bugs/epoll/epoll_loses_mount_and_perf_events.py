#!/usr/bin/python3
# Status: fixed
"""A program has forked, or uses EPOLLONESHOT, and so the guest nests its epoll set in another. The set then misses changes to the
mount table, and the program cannot nest its own sets as deeply as the kernel allows.

`control` does neither.
"""

import ctypes
import select

from rig.pair import CONTROL, End, connect, need_ring_bytes, run

CAUSES = "os.waitpid(os.fork() or os._exit(0), 0)", "e.modify(c, select.EPOLLIN | select.EPOLLONESHOT)"
WATCH = "table = os.open('/proc/self/mounts', os.O_RDONLY)\ne.register(table, select.EPOLLPRI)"


def mount():
    assert ctypes.CDLL(None).mount(b"none", b"/dev/shm", b"tmpfs", 0, None) == 0


def nest(sets):
    for inner, outer in zip(sets, sets[1:]):
        outer.register(inner, select.EPOLLIN)


def reports(loop, member):
    """The mount table also changes when another lab ends."""
    while events := dict(loop.poll(10)):
        if member.fileno() in events:
            return True
    return False


def start(client, *steps):
    """Each step is taken with a request unread."""
    end = End("vm1", ["unshare", "--mount"])
    connect(client, end)
    end("e, *_ = sets = [select.epoll() for _ in range(5)]\ne.register(c, select.EPOLLIN)")
    client("c.send(b'x')"), need_ring_bytes(end)
    return end, [end(step) for step in steps]


def hears_requests(client, end, loop, member):
    first = end(f"reports({loop}, {member}), len(c.recv(1))")
    end("e.modify(c, select.EPOLLIN)"), client("c.send(b'x')")
    return first == end(f"reports({loop}, {member}), len(c.recv(1))") == [True, 1]


def hears_mount(client, *steps):
    end, _ = start(client, *steps)
    return hears_requests(client, end, "e", "c") and end("threading.Timer(0.2, mount).start()\nlen(e.poll(15))") == 1


def can_nest(client, cause):
    end, results = start(client, cause, "nest(sets)")
    return results[-1] is None and hears_requests(client, end, "sets[-1]", "sets[-2]")


def main():
    client = End("vm0")
    for cause in ["0"] if CONTROL else CAUSES:
        print(cause, came := (hears_mount(client, cause, WATCH), hears_mount(client, WATCH, cause), can_nest(client, cause)))
        if not all(came):
            return True
    return False


run(main)
