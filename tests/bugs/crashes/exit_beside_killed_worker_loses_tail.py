#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A server exits on 2 MB while its reader loses every packet for 0.7 s. The worker of the server's host is killed as
soon as it has stored that end. The server's VM drops pings, as if the worker had not yet sent one. The next worker
does not know that bytes remain, so the reader is reset after 0.1 s of silence.

`control`: the worker is not killed.
"""

import os
import signal
import time

from rig.hosts import CONTROL, Host, Vm, run
from scenarios.ports import WHOLE, deliver_after_exit


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server.sh("nft 'table ip deaf { chain in { type filter hook prerouting priority 0; ip protocol icmp drop; }; }'")
    deliver_after_exit(client, server, "10.0.0.2", 0.02)
    worker, log = two.worker(), f"{two.state}/live/fleet.log"
    client.sh(
        "nft 'table ip cut { set now { type ipv4_addr; flags timeout; elements = { 10.0.0.2 timeout 700ms }; };"
        " chain in { type filter hook prerouting priority 0; ip saddr @now drop; }; }'"
    )
    size = os.path.getsize(log)
    server.process.kill()
    while os.path.getsize(log) == size:
        time.sleep(0.001)
    CONTROL or os.kill(worker, signal.SIGKILL)
    end = client("outcome('c', 30)")
    print(f"expected: {WHOLE}; came:", end and end[0])
    return bool(end) and end[0] == WHOLE


run(case)
