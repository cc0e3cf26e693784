#!/usr/bin/python3
# Open, now and then: it shows on Linux 6.15 and later.
"""A server with TCP_DEFER_ACCEPT has taken a dead VM's address. A client connects and says nothing, and its agent is reloaded.
The agent sends a keepalive, and the server's kernel then refuses the client's request until the deferral is over.

`control`: the agent is not reloaded.
"""

import time

from half_open import connect_and_reload, next_owner, verdict
from hosts import run


def case():
    client, server = next_owner()
    server("l = socket.create_server(('', 7000)); l.setsockopt(6, socket.TCP_DEFER_ACCEPT, 30)\n")
    server("background('l', lambda: echo(l.accept()[0]))")
    connect_and_reload(client, server)
    time.sleep(3)
    return verdict(client)


run(case)
