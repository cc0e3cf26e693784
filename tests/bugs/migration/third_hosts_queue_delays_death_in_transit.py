#!/usr/bin/python3
# Status: open
# Fault: If a VM dies in a migration, its partners' errors wait while any host of the fleet is behind a network queue.
# Harm: lookalike
# Rank: 42
# Needs: quiet
"""A VM dies in a migration while a third host is behind a queue of 2 s. The error waits for that host's answer.

`control`: the queue is empty.
"""

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told


def case():
    one, two, three = Host(1), Host(2), Host(3)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    sink, source = Vm("sink", three, "10.0.0.3").add(), Vm("source", one, "10.0.0.4").add()
    depth = three.keep_queue(sink, source, 0 if CONTROL else 2.0)
    need(CONTROL or depth > 1.3, "the queue is too short")
    two.nw("vm depart server")
    crashed = server.crash()
    end = client("outcome('c', 15)")
    need(end is not None, "no error came at all")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
