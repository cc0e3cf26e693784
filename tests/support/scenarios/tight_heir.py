"""A writer shuts down, and passes its socket to a process that has few descriptor numbers free."""

import os
import resource

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, outcome


def leave_free(count):
    resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
    copies = []
    while isinstance(copy := outcome(lambda: os.dup(0)), int):
        copies.append(copy)
    for copy in copies[:count]:
        os.close(copy)


def heirs_with(*counts):
    """Returns each heir, with the socket `d`, and its peer. Each has bytes unread. The agent is frozen, unless in the control."""
    cases = [(End("vm0"), End("vm1"), End("vm0")) for _ in counts]
    for index, (writer, peer, heir) in enumerate(cases):
        connect(writer, peer)
        heir(f"u = socket.socket(socket.AF_UNIX); u.bind('\\0heir{index}'); u.listen()\n0")
        writer(f"u = socket.socket(socket.AF_UNIX); u.connect('\\0heir{index}')\n0")
        heir(f"from scenarios.tight_heir import leave_free; u = u.accept()[0]\nleave_free({counts[index]})")
    for writer, peer, _ in cases:
        writer("c.send(b'unread')"), need_ring_bytes(peer)
        peer("c.send(b'reply')"), need_ring_bytes(writer)
    CONTROL or nw("lab", "pause", "host0")
    for writer, _, _ in cases:
        writer.tell("c.shutdown(socket.SHUT_WR); socket.send_fds(u, [b'x'], [c.fileno()]); c.close()\n0")
    for writer, _, heir in cases:
        writer.hear(), heir("d = socket.recv_fds(u, 1, 1)[1][0]\n0")
    return [(heir, peer) for _, peer, heir in cases]


def reads_until_close(heir, peer):
    peer("c.recv(99); c.close()\n0")
    return [heir("os.read(d, 99)") for _ in range(2)]
