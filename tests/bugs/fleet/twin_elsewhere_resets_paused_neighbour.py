#!/usr/bin/python3
"""Containers have the same addresses on every host. A client in its host's default tenant is connected to a neighbour
that is not under Nearwire, and is paused. An unrelated container with the neighbour's address, of another tenant on another
host, ends. The client's connection to its living neighbour is reset. With `md5` the neighbour is not paused, but the
connection has a TCP-MD5 key, so the agent's keepalives are dropped.

`control`: the other container has another address.
"""

import sys
import time

from hosts import CONTROL, OWN, Host, Vm, need, run, sh

KEY = """import struct
def keyed(peer):
    s = socket.socket()
    s.setsockopt(6, 14, struct.pack('H2x4s120xBBHi80s', 2, socket.inet_aton(peer), 0, 0, 3, 0, b'key'))
    return s
"""


def case():
    one, two = Host(1), Host(2)
    client, neighbour = Vm("client", one, "10.0.0.1").add(OWN), Vm("neighbour", one, "10.0.0.2")
    sh(f"ip -n {one.ns} address add 10.0.0.254/24 dev hub0")  # as an engine gives its bridge
    twin = Vm("twin", two).add(f"--tenant host-other --address 10.0.0.{3 if CONTROL else 2}")
    if "md5" in sys.argv:
        neighbour(KEY + "l = keyed('10.0.0.1'); l.bind(('', 179)); l.listen(); background('e', lambda: echo(l.accept()[0]))")
        client(KEY + "S['c'] = keyed('10.0.0.2'); S['c'].connect(('10.0.0.2', 179))")
    else:
        neighbour("serve()"), client("dial('c', '10.0.0.2')")
    need(client("talk('c')") == "ok", "no connection")
    time.sleep(3)
    if "md5" not in sys.argv:
        neighbour.plug(False)
    twin.crash()
    time.sleep(3)
    neighbour.plug(True), time.sleep(1.5)
    got = client("talk('c')")
    print("expected: ok; came:", got)
    return got == "ok"


run(case)
