#!/usr/bin/python3
# Status: open
# Fault: The partners of a dead host's VM get no error if no running agent has heard of that VM.
# Harm: lookalike
# Rank: 55
# Needs: quiet
"""In a fleet of two, host 1's agent is stopped while a VM starts on host 2 and a program on host 1 connects
to it. Host 2 crashes. When host 1's agent is back it finds host 2 silent, but the program never gets an
error.

`control`: the VM starts just before the agent stops.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, now, run, told


def case():
    one, two = Host(1), Host(2)
    client = Vm("client", one, "10.0.0.1").add()
    time.sleep(0.5)
    if not CONTROL:
        one.stop()
    server = Vm("server", two, "10.0.0.2").add()
    time.sleep(0.5)
    if CONTROL:
        one.stop()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    two.crash(server)
    time.sleep(1)
    one.start()
    back = now()
    end = client("outcome('c', 15)")
    print("expected: ECONNRESET within 2 s of the agent's return; came:", told(end, back))
    return in_time(end, back)


run(case)
