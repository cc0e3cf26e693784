#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
"""Default tenants. A client is connected to a container on another host by a published port, and that container is
paused for 3 s. An unrelated container on that host ends meanwhile, and the connection is reset.

`control`: no container ends.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, need, run
from scenarios.ports import publish


def case():
    one, two = Host(1), Host(2)
    client = Vm("client", one, "192.0.2.101").add(OWN)
    server = Vm("server", two, "172.17.0.2").add("--tenant host-other")
    job = Vm("job", two, "172.17.0.3").add("--tenant host-other")
    publish(two, server)
    server("serve()")
    need(client("dial('c', '192.0.2.2')") == "ok", "no connection")
    time.sleep(3)
    server.plug(False)
    if not CONTROL:
        job.crash()
    time.sleep(3)
    server.plug(True), time.sleep(1.5)
    got = client("talk('c')")
    print("expected: ok; came:", got)
    return got == "ok"


run(case)
