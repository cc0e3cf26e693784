#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A VM crashes, and is running and registered again 0.55 s later. A client dials it then, while a burst
fills the queue into the client's host for 2.4 s. TCP connects once the queue has drained, but the agent
aborts the `connect`.

`control`: the client's VM has tcp_syn_linear_timeouts=0. It needs Linux 6.5 or later.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, now, run, sh, told


def case():
    one, two = Host(1), Host(2)
    client, server, bulk = (
        Vm("client", one, "10.0.0.1").add(),
        Vm("server", two, "10.0.0.2").add(),
        Vm("bulk", two, "10.0.0.3").add(),
    )
    spare = Vm("server", two, mac=server.mac)  # the restarted VM, made beforehand to save time
    sh(f"ip -n {two.ns} link set {spare.link} nomaster")
    if CONTROL:
        client.sh("sh -c 'echo 0 > /proc/sys/net/ipv4/tcp_syn_linear_timeouts'")
    server("serve()"), spare("serve()"), client("serve()")
    need(client("dial('c', '10.0.0.2')") == bulk("dial('c', '10.0.0.1')") == "ok", "no connection")
    sh("tc qdisc add dev up1 root tbf rate 800kbit burst 2kb limit 1mb")
    time.sleep(2)
    crashed = server.crash()

    def at(t):
        return time.sleep(max(0, crashed + t - now()))

    at(0.5)
    bulk(
        "u = socket.socket(2, 2); u.setsockopt(1, 32, 1 << 20)\nfor _ in range(230): u.sendto(bytes(1000), ('10.0.0.1', 9))\n"
    )  # 2.4 s of queue
    sh(f"ip -n {two.ns} link set {spare.link} master hub0"), spare.gain("10.0.0.2"), spare.add()
    client("background('d', lambda: socket.create_connection(('10.0.0.2', 7000)) and 'connected')")
    print(f"the new owner was up, registered and dialled {now() - crashed:.2f} s after the crash")
    end = client("outcome('d', 8)")
    print("expected: connected; came:", told(end, crashed))
    return bool(end) and end[0] == "connected"


run(case)
