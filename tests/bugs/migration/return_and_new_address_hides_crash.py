#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: quiet
"""A VM migrates away and back, and gains an address (`vm add`) within a minute of first leaving. At the end
of that minute its host silently withdraws its old addresses from the fleet, while `vm list` still shows
them. When the VM crashes later, its partners never get an error.

`control`: the VM gains no address. It takes 80 s.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, now, run, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", two, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")

    def migrate(target):
        source, old = server.host, server.process
        source.nw("vm depart server")
        server.move_link(target)
        server.new_process()
        server.arrive()
        source.nw("vm remove server")
        old.kill(), old.wait()

    began = now()
    migrate(two)
    time.sleep(3)
    migrate(one)
    time.sleep(3)
    if not CONTROL:
        server.gain("10.0.0.100")
        server.add()
    time.sleep(began + 63 - now())
    need(client("talk('c')") == "ok" and "10.0.0.2" in one.nw("vm list"), "the VM is not well")
    client("block('c')")
    crashed = server.crash()
    end = client("outcome('c', 15)")
    print("expected: ECONNRESET within 2 s of the crash; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
