#!/usr/bin/python3
# Status: open
# Fault: On Linux 6.15 or later, a request to a server with `TCP_DEFER_ACCEPT` at a dead VM's address can wait until the deferral is over.
# Harm: delay
# Rank: 82
# Since: 6.15
"""A server with TCP_DEFER_ACCEPT has taken a dead VM's address. A client connects and says nothing, and its agent is reloaded.
The agent sends a keepalive, and the server's kernel then refuses the client's request until the deferral is over.

`control`: the address has had no other owner, and there is no reload. So soon after the death, a keepalive often comes without one.
"""

import time

from scenarios.half_open import connect_and_reload, next_owner, verdict
from rig.hosts import CONTROL, run


def case():
    client, server = next_owner(is_first=CONTROL)
    server("l = socket.create_server(('', 7000)); l.setsockopt(6, socket.TCP_DEFER_ACCEPT, 30)\n")
    server("background('l', lambda: echo(l.accept()[0]))")
    connect_and_reload(client, server)
    time.sleep(3)
    return verdict(client)


run(case)
