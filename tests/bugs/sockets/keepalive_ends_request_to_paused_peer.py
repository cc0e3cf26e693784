#!/usr/bin/python3
# Status: fixed
"""A client with keepalive sends a request to a paused VM. On TCP the request is in flight, so no probe is sent, and it is
answered after the pause. On rings the probes go unanswered, and end the connection. Node's HTTP client gives up so after 11 s.

Three clients wait in different ways. A fourth one's request had reached its peer's kernel before the pause, so its keepalive must end its
connection, as on TCP. That takes longer than it would for the others, and the pause lasts until then.

`control` gives only the fourth a keepalive.
"""

from harness import wait_until
from scenarios.keepalive import keep_alive  # noqa: F401 (for the lines that are run)
from rig.pair import CONTROL, End, connect, has_ring_bytes, nw, run

WAITS = "True", "select.select([c], [], [])", "e.register(c, select.EPOLLIN) or e.poll()"
SEGMENTS_HEARD = "c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[140:144].hex()"


def main():
    pairs = [(End("vm0"), End("vm1")) for _ in range(len(WAITS) + 1)]
    for a, b in pairs:
        connect(a, b)
    early, early_peer = pairs.pop()
    early("c.send(b'?')")
    wait_until(lambda: not has_ring_bytes(early_peer), "the request's recall")
    heard = early(f"time.sleep(.3)\n{SEGMENTS_HEARD}")
    early("keep_alive(c, idle=1, interval=1, count=60)")
    wait_until(lambda: early(SEGMENTS_HEARD) != heard, "the answer to a probe")
    nw("lab", "pause", "vm1")
    for (a, _), wait in zip(pairs, WAITS):
        a(f"e = select.epoll()\nw = background(lambda: ({wait}) and c.recv(9))\nc.send(b'?')")
        if not CONTROL:
            a("keep_alive(c, idle=1, interval=1, count=8)")
    probes = early("c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[3]")
    ending = early(f"keep_alive(c, idle=1, interval=1, count={probes + 11})\nbackground(lambda: c.recv(9))(19)")
    nw("lab", "resume", "vm1")
    for _, b in pairs:
        b("c.recv(1) and c.send(b'answer')")
    print("the reads gave", got := [a("w(19)") for a, _ in pairs], "and", ending)
    return got != [6, 6, 6] or ending not in ("ETIMEDOUT", "EHOSTUNREACH")  # the latter once ARP has failed too


run(main)
