#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
# Needs: quiet
"""A connection to a VM's IPv6 link-local address never gets an error when that VM crashes. `vm add --help`
says that the default addresses are "those of its links", and no document has an exception.

`control`: the client dials the VM's other IPv6 address.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told


def case():
    one = Host(1, peers=())
    client, server = (
        Vm("client", one, "fd00::1", "fe80::1").add(),
        Vm("server", one, "fd00::2", "fe80::2").add(),
    )
    server("serve()")
    need(client(f"dial('c', '{'fd00::2' if CONTROL else 'fe80::2%eth0'}')") == "ok", "no connection")
    client("block('c')")
    time.sleep(1)
    crashed = server.crash()
    end = client("outcome('c', 15)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
