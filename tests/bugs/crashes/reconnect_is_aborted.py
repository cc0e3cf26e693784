#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A VM crashes. Its client gets the error and dials again at once. The VM is back after 2.5 s, and TCP's
repeated SYN would reach it, but the agent aborts the new `connect` at 1.6 s. It means to spare a socket
that "never called the dead VM".

`control`: the client's VM has tcp_syn_linear_timeouts=0. It needs Linux 6.5 or later.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, now, run, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    if CONTROL:
        client.sh("sh -c 'echo 0 > /proc/sys/net/ipv4/tcp_syn_linear_timeouts'")
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client(
        """def again():
    try: S['c'].recv(1)
    except OSError as e: ENDS['c'] = [name_of(e), time.monotonic()]
    S['d'] = socket.create_connection(('10.0.0.2', 7000))
    return 'connected'\n"""
    )
    client("background('d', again)")
    time.sleep(1)
    crashed = server.crash()
    time.sleep(2.3)
    server = Vm("server", two, mac=server.mac)
    server("serve()")
    server.gain("10.0.0.2")
    server.add()
    print(
        f"the VM was back after {now() - crashed:.2f} s; the old connection got",
        told(client("outcome('c', 0)"), crashed),
    )
    end = client("outcome('d', 8)")
    print("expected: the new connect waits, and reaches the restarted VM; came:", told(end, crashed))
    return bool(end) and end[0] == "connected"


run(case)
