#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A server exits, and its kernel delivers 2 MB to a slow reader. Then a queue of 2 s fills at once, in front of the server's
host or of the reader's. The stream is cut short, though both hosts are heard all the while.

`control`: the server's VM has no --pid.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh
from scenarios.ports import WHOLE, deliver_after_exit


def case():
    one, two = Host(1), Host(2)
    ends = []
    for n, (queued, other) in enumerate(((two, one), (one, two))):
        sink, source = Vm(f"sink{n}", queued, f"10.0.0.1{n}").add(), Vm(f"source{n}", other, f"10.0.0.2{n}").add()
        client, server = Vm(f"client{n}", one, f"10.0.0.3{n}").add(), Vm(f"server{n}", two, f"10.0.0.4{n}")
        server.process = server.program
        server.add(pid=not CONTROL)
        deliver_after_exit(client, server, server.addresses[0], 0.04)
        time.sleep(1.5)
        need(queued.keep_queue(sink, source, 2.0, at_once=True) > 1.3, "the queue is too short")
        source.program.kill(), sink.program.kill(), time.sleep(2.2)
        sh(f"tc qdisc del dev up{queued.number} root")
        ends.append((client("outcome('c', 30)") or [None])[0])
    print(f"expected: {WHOLE} each; came:", ends)
    return ends == [WHOLE] * 2


run(case)
