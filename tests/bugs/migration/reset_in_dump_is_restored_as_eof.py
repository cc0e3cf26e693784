#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""A VM's peer crashes while the VM is being dumped. CRIU saves no pending error, so a reset made just then comes back as a clean
end of file. The error must wait until the VM has arrived. Another partner shows when the agent has acted on the crash.

`control`: nothing crashes before the arrival.
"""

from rig.hosts import CONTROL, Host, Vm, need, run


def case():
    host = Host(1)
    server, *partners = (Vm(name, host, f"10.0.0.{n}").add() for n, name in enumerate(["server", "dumped", "other"], 1))
    dumped, other = partners
    server("l = socket.create_server(('', 7000)); held = []\n")
    for partner in partners:
        partner("S['c'] = socket.create_connection(('10.0.0.1', 7000)); S['c'].send(b'x'); block('c')\n")
        server("held.append(l.accept()[0]); held[-1].recv(1)\n")
    host.nw("vm depart dumped --images /run/images")
    if not CONTROL:
        server.crash()
        need(other("outcome('c', 40)"), "the other partner got no error")
    early = dumped("outcome('c', 1)")
    host.nw("vm arrive dumped")
    if CONTROL:
        server.crash()
    end = dumped("outcome('c', 40)")
    print("expected: nothing, and ECONNRESET after the arrival; came:", early, end)
    return early is None and bool(end) and end[0] == "ECONNRESET"


run(case)
