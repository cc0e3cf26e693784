#!/usr/bin/python3
# Status: fixed
# Ringless: A VM of unknown tenant shares no memory.
"""A VM of the tenant red starts again with no --tenant, and so is alone. Its partner in red crashes, on the same host or
another. It must get an error, and so must a partner when it crashes itself.

`control` gives --tenant again.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, told


def case():
    one, two, right = Host(1), Host(2), True
    for number, (host, is_victim) in enumerate([(one, False), (two, False), (one, True), (two, True)]):
        Vm(f"first{number}", one, f"10.0.0.{number + 100}").add("--tenant red")
        one.nw(f"vm remove first{number}")
        alone = Vm(f"next{number}", one, f"10.0.0.{number + 10}")
        alone.name = f"first{number}"
        alone.add("--tenant red" * CONTROL)
        partner = Vm(f"other{number}", host, f"10.0.0.{number + 20}").add("--tenant red")
        need(one.nw("vm list").count("unknown-") > 0 or CONTROL, "it is not alone")
        client, server = (partner, alone) if is_victim else (alone, partner)
        server("serve()")
        need(client(f"dial('c', '{server.addresses[0]}')") == "ok", "no connection")
        time.sleep(1)
        client("block('c')")
        crashed = server.crash()
        print("expected: ECONNRESET; came:", end := told(client("outcome('c', 30)"), crashed))
        right &= "ECONNRESET" in end
    return right


run(case)
