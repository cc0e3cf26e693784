"""Kills a vfork child as it takes a socket through exec, and checks what its parent is left with."""

import tracing
from rig.pair import NotSetUp, connect, has_ring_bytes

EXECVE = 59
SPAWN = "subprocess.call('/bin/true', stdin=c)"
READ_ALL = "c.settimeout(10)\nb''.join(iter(lambda: c.recv(99), b'')).decode()"


def connect_with_bytes_unread(parent, peer):
    """On a busy machine, a few exchanges may be over before the agent has answered."""
    for rounds in (40, 300, 3000):
        connect(parent, peer, rounds=rounds)
        parent("c.send(b'sent')"), peer("c.send(b'unread')")
        if has_ring_bytes(parent) and has_ring_bytes(peer):
            return
    raise NotSetUp("the bytes are not in rings")


def harm_of_kill(parent, peer, is_wanted, instructions=0, spawn=SPAWN):
    """For such a connection. Returns None, or what went wrong."""
    tracing.kill_vfork_child(parent.p.pid, lambda: parent.tell(spawn), is_wanted, instructions)
    if parent.is_silent(10):
        return "the parent hangs"
    parent.hear()
    parent("c.send(b'!'); c.shutdown(socket.SHUT_WR)\n0")
    heard = [peer(READ_ALL), peer("c.send(b'!'); c.close()\n0"), parent(READ_ALL)]
    return None if heard == ["sent!", 0, "unread!"] else f"the two read {heard}"
