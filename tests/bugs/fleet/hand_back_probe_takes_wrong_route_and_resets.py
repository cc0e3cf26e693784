#!/usr/bin/python3
"""A VM has two links, and routes by source address, as a cloud's images do for a second interface. Its first
link leads to a gateway that masquerades. A program passes on a connection from the second address, with an
unread byte in its ring. The agent's probe after the hand-back ignores the source's routes and leaves by the
first link, so the peer sees a stranger, and its answer resets the healthy connection. No fault is involved.

`control`: the socket is not passed.
"""

import time

from hosts import CONTROL, Host, Vm, need, run, sh

PASS = """
mine, theirs = socket.socketpair()
socket.send_fds(mine, [b'x'], [S['c'].fileno()])
S['c'].close()
S['c'] = socket.socket(fileno=socket.recv_fds(theirs, 1, 1)[1][0])
"""


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1"), Vm("server", one, "10.9.0.2")
    gateway = Vm("gateway", one, "10.0.0.254", "10.9.0.254")
    router = Vm("router", one, "10.1.0.254", "10.9.0.253")
    sh(f"ip -n {one.ns} link add second type veth peer name eth1 netns {client.ns}")
    sh(f"ip -n {one.ns} link set second master hub0 up")
    for words in (
        "link set eth1 up",
        "addr add 10.1.0.1/24 dev eth1",
        "route add default via 10.0.0.254",
        "route add default via 10.1.0.254 table 2",
        "rule add from 10.1.0.1 table 2",
    ):
        client.sh(f"ip {words}")
    for each in gateway, router:
        each.sh("sysctl -w net.ipv4.ip_forward=1")
    gateway.sh("ip route add 10.1.0.0/24 via 10.9.0.253")
    gateway.sh("nft 'table ip nat { chain out { type nat hook postrouting priority 100; masquerade; }; }'")
    server.sh("ip route add 10.1.0.0/24 via 10.9.0.253")
    client.add(), server.add()
    server("serve()")
    client("S.update(c=socket.create_connection(('10.9.0.2', 7000), 5, ('10.1.0.1', 0)))")
    for _ in range(50):
        need(client("talk('c', 50)") == "ok", "the connection does not work")
        if on_rings := " shm " in one.nw("ss client"):
            break
        time.sleep(0.1)
    need(on_rings and client("talk('c', 50)") == "ok", "the connection is not on rings")
    client("[S['c'].send(b'x'), select.select([S['c']], [], [], 5)] and None")
    if not CONTROL:
        client(PASS)
    time.sleep(1)
    said = client("talk('c', 2)")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
