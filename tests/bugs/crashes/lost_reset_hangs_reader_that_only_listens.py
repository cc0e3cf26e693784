#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A client has connected and waits for the server to speak first. The server resets the connection while the client
migrates, and that reset is lost. The client's socket has had only the SYN-ACK, so its agent never asks about it.

`control`: the client has sent one byte.
"""

import time

from rig.hosts import CONTROL, Host, Vm, run


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("l = socket.create_server(('', 7002))\n")
    client("S['c'] = socket.create_connection(('10.0.0.2', 7002)); block('c')\n")
    server("c = l.accept()[0]; c.setsockopt(1, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0]))\n")
    if CONTROL:
        client("S['c'].send(b'x')")
    time.sleep(3)
    one.nw("vm depart client"), client.plug(False)
    server("c.close()"), time.sleep(0.3)
    client.move_link(two), client.arrive(), one.nw("vm remove client")
    end = client("outcome('c', 10)")
    print("expected: ECONNRESET; came:", end)
    return end is not None and end[0] == "ECONNRESET"


run(case)
