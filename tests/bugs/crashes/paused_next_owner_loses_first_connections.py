#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A VM crashes while its partner's agent is frozen, and a new VM takes the address. The partner connects to that.
The agent wakes to the news of the death, and the new VM is then registered and paused. Its connection is reset.

`control`: it is not paused.
"""

import signal
import time

from rig.hosts import CONTROL, Host, Vm, need, run


def case():
    one, two = Host(1), Host(2)
    client, old = Vm("client", one, "10.0.0.1").add(), Vm("old", two, "10.0.0.2").add()
    new = Vm("new", two, mac=old.mac)
    new("serve()")
    time.sleep(1)
    one.signal(signal.SIGSTOP)
    old.crash()
    new.gain("10.0.0.2")
    new.sh("ip link set eth0 address " + new.mac)
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    time.sleep(0.3)
    one.signal(signal.SIGCONT)
    time.sleep(0.3)
    new.plug(CONTROL)
    new.add()
    time.sleep(4)
    new.plug(True)
    said = client("talk('c')")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
