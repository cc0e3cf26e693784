#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a program's signals, which the library handles with or without rings.
"""A program with 10,000 sockets and a fast timer calls exec. Each tick starts the guest's preparation again, so it never ends.
An exec that fails must leave the timer working.

`control` has no timer.
"""

import resource  # noqa: F401 (for the lines that are run)

from rig.pair import CONTROL, End, run
from scenarios.ticks import start_ticks


def main():
    def answer_to(code):
        end.tell(code)
        return "nothing" if end.is_silent(30) else end.hear()

    end = End("vm0")
    end("resource.setrlimit(resource.RLIMIT_NOFILE, (12000, 12000))\nlen(held := [socket.socket() for _ in range(10000)])")
    start_ticks(end, 250)
    print("an exec of a device gave", failure := answer_to("os.execl('/dev/null', 'null')"))
    if failure != "EACCES":
        return True
    CONTROL or end("before = library.ticks()\nwhile library.ticks() < before + 10: pass\n0")
    print("the next program has blocked", blocked := answer_to("os.execlp('awk', 'awk', '/SigBlk/ { print $2 ~ /[^0]/ }', '/proc/self/status')"))
    return blocked != 0


run(main)
