#!/usr/bin/python3
# Status: fixed
"""A vfork child takes a socket through exec, with bytes unread in both of its rings, and is killed. If it held one of
the guest's locks, its parent hangs. Each connection here has the kill one system call later, up to the exec.
`control` kills only there.
"""

import itertools

from scenarios.kills import EXECVE, connect_with_bytes_unread, harm_of_kill
from rig.pair import CONTROL, End, run


def main():
    parent, peer = End("vm0"), End("vm1")
    for calls in itertools.count(1):
        connect_with_bytes_unread(parent, peer)
        made = []

        def is_wanted(call, *arguments):
            made.append(call)
            return call == EXECVE or (len(made) == 2 * calls and not CONTROL)

        if harm := harm_of_kill(parent, peer, is_wanted):
            print(f"after a kill at the child's call {calls}, number {made[-1]}, {harm}")
            return True
        if made[-1] == EXECVE:
            print(f"{calls} kills did no harm")
            return False


run(main, eager=True)
