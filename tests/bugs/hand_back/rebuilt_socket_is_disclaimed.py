#!/usr/bin/python3
# Status: fixed
# Needs: quiet
"""A connection has had a hand-back, and its VM then moves and has its new host's default tenant. The peer crashes, and its
host denies the connection, since the rebuilt socket's counts of bytes began again.

`control`: there is no hand-back.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, in_time, need, run, told

HAND_BACK = """import subprocess
S['c'].send(b'y'); time.sleep(0.2)
assert subprocess.run(['head', '-c1'], stdin=S['c'], env={}, stdout=subprocess.PIPE).stdout == b'y'
"""


def case():
    one, two = Host(1), Host(2)
    client, server = (Vm(f"vm{n}", two, f"10.0.0.{n}").add("--tenant host-two") for n in (1, 2))
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    need(any(client("talk('c', 200)") == "ok" and "shm" in two.nw("ss vm1") for _ in range(100)), "no rings")
    if not CONTROL:
        client(HAND_BACK)
    two.nw("vm depart vm1"), client.move_link(one), client.arrive(OWN), two.nw("vm remove vm1")
    need(client("talk('c', 5)") == "ok", "the connection is broken")
    client("block('c')"), time.sleep(1)
    crashed = server.crash()
    end = client("outcome('c', 8)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
