#!/usr/bin/python3
# Status: open
# Fault: While TCP is short of memory, a server that has forked since it accepted a connection can stall for 5 s in closing that socket, if it is non-blocking and its client has stopped reading. The client then gets every byte, but `ECONNRESET` in place of the end of file.
# Harm: reset
# Rank: 60
# Why: A child may still hold the socket, and its reset must never read as a clean end.
"""In `control` the kernel has room."""

from rig.pair import run
from rig.verdict import need
from scenarios.no_room import ANSWER, WHOLE, end_without_room, read_answer  # noqa: F401


def main():
    _, came = end_without_room("os.waitpid(os.fork() or os._exit(0), 0), c.setblocking(False), c.close()")
    need(came[0], "bytes were lost, which is another bug")
    return came != WHOLE


run(main)
