#!/usr/bin/python3
# Status: fixed
"""A server's answer is in its ring when the kernel has no memory for it, and its client reads only after the server has ended.
A close or an exit waited 5 s and then reset the connection. The client must read the whole answer and a clean end.
A shutdown, or a close beside a forked child, may wait for the client as the write would have on TCP, and must not give up.

In `control` the kernel has room.
"""

from rig.pair import run
from scenarios.no_room import ANSWER, WHOLE, end_without_room, read_answer  # noqa: F401

AT_ONCE = ["c.close()", "c.setblocking(False), c.close()", "os._exit(0)"]
WAITING = ["c.shutdown(socket.SHUT_WR)", "os.waitpid(os.fork() or os._exit(0), 0), c.close()"]


def main():
    at_once = [end_without_room(ending) for ending in AT_ONCE]
    waiting = [end_without_room(ending)[1] for ending in WAITING]
    return at_once != [(False, WHOLE)] * len(AT_ONCE) or waiting != [WHOLE] * len(WAITING)


run(main)
