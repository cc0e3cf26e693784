#!/usr/bin/python3
# Status: fixed
"""A detached helper in a network namespace of its own loses bytes, because its parent's copy of the socket
goes back to rings.

A program starts `setsid -f unshare -n HELPER` with its connection inherited, keeps its copy, and makes some
hundred more round trips. Then the helper, which runs under Nearwire, reads. It gets none of the 1,000 bytes
that the peer has sent meanwhile, but it does get the clean EOF that follows them. The control leaves out
`unshare -n`.
"""

import subprocess
import time

from scenarios.parts import half_closing_server
from rig.roles import (
    CONTROL,
    address,
    connected,
    expect,
    in_ring,
    read_to_end,
    role_command,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
    warm,
)


def helper(descriptor):
    print("started")
    wait_to_be_told()
    print("read", read_to_end(descriptor))


def front(host, control):
    s = connected(host)
    sandbox = [] if control else ["unshare", "-n"]
    subprocess.run(["setsid", "-f", *sandbox, *role_command(helper, s.fileno())], pass_fds=[s.fileno()])
    time.sleep(1)
    warm(s, True, 600)
    time.sleep(0.2)
    print("unread", max(in_ring(s), 0))
    time.sleep(60)


def case():
    expect(start(1, half_closing_server), "listening")
    expect(first := start(0, front, address(1), CONTROL), "started")
    print("bytes unread in the parent's ring:", expect(first, "unread"))
    tell(first)
    return verdict("1000 A, then EOF", expect(first, "read"))


run(case)
