#!/usr/bin/python3
# Status: fixed
# Ringless: MPTCP stays on the network.
# Needs: debian-kernel
"""If both ends use MPTCP (Go's listeners do by default), the partner of a crashed VM waits 60 s, and then
gets ENOTCONN.

`control`: the client uses plain TCP. It takes 65 s.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server(
        "l = socket.socket(2, 1, 262); l.bind(('', 7000)); l.listen(); background('e', lambda: echo(l.accept()[0]))\n"
    )
    client(f"S['c'] = socket.socket(2, 1, {0 if CONTROL else 262}); S['c'].connect(('10.0.0.2', 7000))\n")
    need(client("talk('c')") == "ok", "no connection")
    client("block('c')")
    time.sleep(1)
    crashed = server.crash()
    end = client("outcome('c', 70)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
