#!/usr/bin/python3
# Status: fixed
"""A peer is killed in mid-answer, on unread ring bytes, and its partner reads the cut answer and a clean
end of file.

It needs no child of the dead peer and no absent agent. The peer's answer is backed up when
it dies. Then either (1) the partner gives the socket to a helper (here `cat`), or (2) the peer had finished
writing and called shutdown. TCP gives ECONNRESET in both. In (1) the answer is cut, and in both the
partner's own bytes are lost with no error.

`control` leaves the helper and the shutdown out.
"""

import time

from rig.pair import CONTROL, End, connect, run


def main():
    a, b = End("vm0"), End("vm1")
    connect(a, b)
    b("fill(c)")
    a("c.send(b'request')")
    b.kill()
    time.sleep(0.3)
    one = a(
        "drain(c)"
        if CONTROL
        else "'ECONNRESET' if b'reset' in subprocess.run(['cat'], stdin=c, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE).stderr else 'EOF'"
    )
    b = End("vm1")
    connect(a, b)
    a("c.send(b'request')")
    b("fill(c)")
    if not CONTROL:
        b("c.shutdown(socket.SHUT_WR)")
    b.kill()
    time.sleep(0.3)
    two = a("drain(c)")
    print("expected ECONNRESET twice, got", one, "and", two)
    return (one, two) != ("ECONNRESET",) * 2


run(main)
