#!/usr/bin/python3
# Open: this test is expected to fail.
"""A flow keeps a lossless queue of about 0.9 s in front of the partner's host. Another host crashes, and
the error takes 1.3 s plus twice the queue's depth, which is also over 2 s after the dead host's last packet
left the queue.

`control`: the queue is empty.
"""

import json
import time

from hosts import CONTROL, Host, Vm, in_time, need, now, run, sh, told


def case():
    depth = 0 if CONTROL else 1.0
    one, two, three = Host(1), Host(2), Host(3)
    client, server, bulk = (
        Vm("client", one, "10.0.0.1").add(),
        Vm("server", two, "10.0.0.2").add(),
        Vm("bulk", three, "10.0.0.3").add(),
    )
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    # A flow with a fixed window keeps a standing queue in front of the client's host, and loses nothing.
    sh("tc qdisc add dev up1 root tbf rate 8mbit burst 4kb limit 8mb")
    client(
        "u = socket.socket(2, 2); u.bind(('', 9))\ndef sink():\n    while True: u.sendto(b'.', u.recvfrom(2000)[1])\nbackground('u', sink)"
    )
    bulk(
        f"""u = socket.socket(2, 2); u.setsockopt(1, 32, 8 << 20); u.connect(('10.0.0.1', 9)); u.send(b'.'); u.recv(1)
def source():
    for _ in range({int(depth * 960)}): u.send(bytes(1000)), time.sleep(0.0002)
    for _ in range(30000): u.recv(1), u.send(bytes(1000))
background('u', source)"""
    )
    time.sleep(5)
    backlog = json.loads(sh("tc -s -j qdisc show dev up1"))[0]["backlog"] / 1e6
    need(client("outcome('c', 0)") is None, "the connection ended before the crash")
    crashed = now()
    two.crash(server)
    end = client("outcome('c', 12)")
    print(
        f"queue of {backlog:.2f} s. Expected: ECONNRESET within 2 s of the host's crash; came:",
        told(end, crashed),
    )
    return in_time(end, crashed)


run(case)
