"""A container with the address of a client's neighbour ends, in another tenant and on another host."""

import sys
import time

from rig.hosts import CONTROL, OWN, Host, Vm, need, sh

KEY = """import struct
def keyed(peer):
    s = socket.socket()
    s.setsockopt(6, 14, struct.pack('H2x4s120xBBHi80s', 2, socket.inet_aton(peer), 0, 0, 3, 0, b'key'))
    return s
"""


def case(in_hosts_subnet):
    one, two = Host(1), Host(2)
    client, neighbour = Vm("client", one, "10.0.0.1").add(OWN), Vm("neighbour", one, "10.0.0.2")
    if in_hosts_subnet:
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
