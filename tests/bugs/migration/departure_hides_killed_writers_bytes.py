#!/usr/bin/python3
# Status: fixed
"""A server sends its last words and is killed. Its client's VM departs and arrives, which makes the client give up its locks.
A child that was forked before that, or after it, or the client itself, must read the words and then an end of file.
That holds even if the client has taken the socket's error.

In `control` the VM does not depart.
"""

import itertools

from rig.commands import nw
from rig.lab import LAB
from rig.pair import CONTROL, run
from scenarios.last_words import client_of_killed_server, is_cut

FORK, TAKE_ERROR = "child = start_child(lambda: read(c))\n0", "c.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)"


def is_wrong(forks_first, takes_error):
    client = client_of_killed_server()
    takes_error and client(TAKE_ERROR), forks_first and client(FORK)
    for step in () if CONTROL else ("depart", "arrive"):
        nw("vm", step, "vm0", "--state-dir", f"/run/nearwire/labs/{LAB}/hosts/host0")
    forks_first is False and client(FORK)
    return is_cut(f"{forks_first=}, {takes_error=}", client("read(c)" if forks_first is None else "child()"))


run(lambda: any([is_wrong(*case) for case in itertools.product((False, True, None), (False, True))]))
