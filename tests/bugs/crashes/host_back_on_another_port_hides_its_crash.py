#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""With `fleet.partition_ms` at 6000, a host crashes, and is back after 3 s with another port in `fleet.listen`. The
others forget the old endpoint with its silence, and keep its VMs as running. No error ever comes.

`control`: the port is the same.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told

SETTINGS = ["fleet.partition_ms=6000"]


def case():
    one, two = (Host(number, peers=(1,), settings=SETTINGS) for number in (1, 2))
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')"), time.sleep(1)
    two.crash()
    crashed = server.crash()
    time.sleep(3), two.wipe()
    two = Host(2, peers=(1,), settings=SETTINGS, start=False)
    two.settings.append(f"fleet.listen=192.0.2.2:{7946 if CONTROL else 7947}"), two.start()
    end = client("outcome('c', 10)")
    print("expected: ECONNRESET within 8 s; came:", told(end, crashed))
    return in_time(end, crashed + 6)


run(case)
