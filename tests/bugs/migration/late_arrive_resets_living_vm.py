#!/usr/bin/python3
# Status: fixed
"""A VM migrates, and its process at the source (--pid) ends. If neither `vm arrive` at the target nor `vm
remove` at the source comes within 0.5 s, its connections are reset, although it runs and answers.
docs/fleet.md gives 1.4 s, and says that even then it keeps them while it answers.

`control`: `vm arrive` comes after 0.2 s, not 0.8 s.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, now, run


def case():
    gap = 0.2 if CONTROL else 0.8
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2', 2000, on_rings=True)") == "ok", "no connection")
    time.sleep(1)
    one.nw("vm depart server")
    server.move_link(two)
    old = server.process
    server.new_process()
    old.kill()  # the hypervisor's process at the source ends, as the VM now runs at the target
    ended = now()
    need(client("talk('c')") == "ok", "the VM does not answer at the target")
    time.sleep(max(0, ended + gap - now()))
    server.arrive()
    print(f"`vm arrive` had returned {now() - ended:.2f} s after the source's process ended")
    one.nw("vm remove server")
    time.sleep(2)
    got = client("talk('c')")
    print(f"expected: the connection works (ok); came: {got}")
    return got == "ok"


run(case)
