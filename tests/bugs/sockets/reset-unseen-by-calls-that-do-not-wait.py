#!/usr/bin/python3
# Status: fixed
"""A second after `ss -K` has reset a connection, a check by recv(MSG_PEEK | MSG_DONTWAIT) finds it alive,
writes on the destroyed socket succeed, and the peer receives them.

Control: poll() comes before each call.
"""

import select
import socket
import time

from rig.ends import attempt, meet, outside, run


def server(s, trigger):
    meet(), meet()
    if not trigger:
        select.select([s], [], [], 0)
    check = attempt(s.recv, 1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    meet(), meet()
    return f"peer's check: {check}, peer then reads: {attempt(s.recv, 100, socket.MSG_DONTWAIT)}"


def client(s, trigger):
    meet()
    outside("lab", "exec", "--plain", "vm1", "--", "ss", "-K", "sport", "=", s.getsockname()[1])
    time.sleep(1)
    meet(), meet()
    if not trigger:
        select.select([s], [], [], 0)
    writes = [attempt(s.send, b"abc") for _ in range(3)]
    meet()
    return f"writes: {writes}"


def is_right(said):
    return (
        said == "peer's check: ECONNRESET, peer then reads: b''; writes: ['ECONNABORTED', 'EPIPE', 'EPIPE']"
    )


run(is_right)
