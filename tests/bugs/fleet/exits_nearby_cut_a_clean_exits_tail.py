#!/usr/bin/python3
"""A container behind a published port exits, and its kernel delivers 2 MB to a slow reader with the default tenant. Other
containers of its host stop meanwhile, 50 ms apart, and the reader is paused for 2 s afterwards. The stream is cut short.

`control`: they do not stop, and nothing is paused.
"""

import time

from hosts import CONTROL, OWN, Host, Vm, run
from ports import WHOLE, deliver_after_exit, jobs, publish


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "192.0.2.101").add(OWN), Vm("server", two, "172.17.0.2")
    server.process = server.program
    server.add("--tenant host-other"), publish(two, server)
    others = jobs(two, 40)
    deliver_after_exit(client, server, "192.0.2.2", 0.06)
    time.sleep(0.5)
    for job in [] if CONTROL else others:
        job.terminate(), job.wait(), time.sleep(0.05)
    client.plug(CONTROL), time.sleep(2), client.plug(True)
    end = client("outcome('c', 30)")
    print(f"expected: {WHOLE}; came:", end and end[0])
    return bool(end) and end[0] == WHOLE


run(case)
