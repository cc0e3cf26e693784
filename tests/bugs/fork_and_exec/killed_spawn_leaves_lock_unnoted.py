#!/usr/bin/python3
# Status: fixed
"""A vfork child is killed just after it has taken the guest's lock, and before it has noted that. Its parent hangs. Each
connection here has the kill one instruction later, from the child's first look at the socket. `control` kills at the exec.
"""

from scenarios.kills import EXECVE, connect_with_bytes_unread, harm_of_kill
from rig.pair import CONTROL, End, run

GETSOCKOPT, COOKIE = 55, 57


def is_wanted(call, _, __, name, *rest):
    return call == EXECVE if CONTROL else (call, name) == (GETSOCKOPT, COOKIE)


def main():
    parent, peer = End("vm0"), End("vm1")
    for instructions in range(1 if CONTROL else 80):
        connect_with_bytes_unread(parent, peer)
        if harm := harm_of_kill(parent, peer, is_wanted, instructions):
            print(f"after a kill {instructions} instructions on, {harm}")
            return True
    return False


run(main, eager=True)
