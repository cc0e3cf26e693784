#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""Host 1's agent is stopped while a VM starts on host 2, and host 2 then crashes. Host 3's agent runs and
knows the VM, and normally tells host 1 on its return. If host 3's agent was reloaded in between, it still
knows the VM but never passes it on, so the partner on host 1 never gets an error. docs/fleet.md admits this
only if no running agent has heard of the VM.

`control`: no reload.
"""

import json
import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, now, run, told


def case():
    one, two, three = Host(1, (1, 2, 3)), Host(2, (1, 2, 3)), Host(3, (1, 2, 3))
    client = Vm("client", one, "10.0.0.1").add()
    time.sleep(0.5)
    one.stop()
    server = Vm("server", two, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    time.sleep(0.5)
    two.crash(server)
    time.sleep(2.5)
    if not CONTROL:
        three.nw("agent reload")
    time.sleep(0.5)
    one.start()
    back = now()
    end = client("outcome('c', 15)")
    print(
        "addresses known:",
        {
            f"host{h.number}": json.loads(h.nw("status --json"))["hosts"][0]["fleet"]["addresses"]
            for h in (one, three)
        },
    )
    print("expected: ECONNRESET within 2 s of the agent's return; came:", told(end, back))
    return in_time(end, back)


run(case)
