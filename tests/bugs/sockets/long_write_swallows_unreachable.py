#!/usr/bin/python3
# Status: fixed
"""A long blocking send is under way when its peer migrates, goes silent and loses its route. The connection
times out with EHOSTUNREACH. The send returns short, and the next recv gives a clean end of file: the error
is never seen.

Control: no route is withdrawn, so the error is ETIMEDOUT.
"""

import select
import socket
import threading
import time

from rig.ends import SIDE, attempt, meet, outside, run


def server(s, trigger):
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 2000)
    route = ("unreachable", s.getpeername()[0])

    def fault():
        time.sleep(0.3)
        outside("lab", "migrate", "vm1", "host1")
        outside(
            "lab",
            "exec",
            "--plain",
            "vm0",
            "--",
            "tc",
            "qdisc",
            "replace",
            "dev",
            "eth0",
            "root",
            "tbf",
            "rate",
            "200mbit",
            "burst",
            "256k",
            "latency",
            "50ms",
        )
        meet()
        time.sleep(0.2)
        outside("lab", "pause", "vm1")
        if trigger:
            outside("lab", "exec", "--plain", "vm0", "--", "ip", "route", "add", *route)

    helper = threading.Thread(target=fault)
    helper.start()
    results = [attempt(s.send, bytes(2000 << 20)), attempt(s.recv, 100)]
    helper.join()
    if trigger:
        outside("lab", "exec", "--plain", "vm0", "--", "ip", "route", "del", *route)
    outside("lab", "resume", "vm1")
    outside("lab", "migrate", "vm1", "host0")
    return f"send {'short' if isinstance(results[0], int) else results[0]}, then recv {results[1]}"


def client(s, trigger):
    meet()
    s.setblocking(False)
    while SIDE not in select.select([SIDE, s], [], [])[0]:
        attempt(s.recv, 1 << 20)


def is_right(said):
    return said.endswith(("recv EHOSTUNREACH", "recv ETIMEDOUT"))


run(is_right)
