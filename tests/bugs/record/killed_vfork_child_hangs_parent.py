#!/usr/bin/python3
"""A vfork child takes a socket through exec, with bytes unread in both of its rings, and is killed. If it held one of
the guest's locks, its parent hangs. Each connection here has the kill one system call later, up to the exec.
`control` kills only there.
"""

import itertools

import tracing
from pair import CONTROL, End, SetUp, connect, has_ring_bytes, run

EXECVE = 59
READ_ALL = "c.settimeout(10)\nb''.join(iter(lambda: c.recv(99), b'')).decode()"


def connect_with_bytes_unread(parent, peer):
    """On a busy machine, a few exchanges may be over before the agent has answered."""
    for rounds in (40, 300, 3000):
        connect(parent, peer, rounds=rounds)
        parent("c.send(b'sent')"), peer("c.send(b'unread')")
        if has_ring_bytes(parent) and has_ring_bytes(peer):
            return
    raise SetUp("the bytes are not in rings")


def main():
    parent, peer = End("vm0"), End("vm1")
    for calls in itertools.count(1):
        connect_with_bytes_unread(parent, peer)
        made = []

        def is_wanted(call, *arguments):
            made.append(call)
            return call == EXECVE or (len(made) == 2 * calls and not CONTROL)

        tracing.kill_vfork_child(parent.p.pid, lambda: parent.tell("subprocess.call('/bin/true', stdin=c)"), is_wanted)
        if parent.is_silent(10):
            print(f"the parent hangs after a kill at the child's call {calls}, number {made[-1]}")
            return True
        parent.hear()
        parent("c.send(b'!'); c.shutdown(socket.SHUT_WR)\n0")
        heard = [peer(READ_ALL), peer("c.send(b'!'); c.close()\n0"), parent(READ_ALL)]
        if heard != ["sent!", 0, "unread!"]:
            print(f"after a kill at the child's call {calls}, number {made[-1]}, the two read {heard}")
            return True
        if made[-1] == EXECVE:
            print(f"{calls} kills did no harm")
            return False


run(main, eager=True)
