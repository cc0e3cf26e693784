#!/usr/bin/python3
"""A host has no fleet. A departed VM's process ends, and its kernel answers for 3 s more. Then it is cut off and reported as
crashed. Its partner gets no error.

`control`: it is cut off at once.
"""

import time

from hosts import CONTROL, Host, Vm, in_time, need, now, run, told


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    one.nw("vm depart server")
    server.process.kill(), time.sleep(0 if CONTROL else 3)
    server.crash()
    one.nw("vm remove server --crashed")
    reported = now()
    end = client("outcome('c', 5)")
    print("expected: ECONNRESET within 2 s; came:", told(end, reported))
    return in_time(end, reported)


run(case)
