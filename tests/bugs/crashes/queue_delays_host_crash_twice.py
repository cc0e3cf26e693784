#!/usr/bin/python3
# Status: open
# Fault: After a host crashes, a network queue in front of the partner's host delays the error by twice the queue's depth.
# Harm: lookalike
# Rank: 26
# Needs: quiet
"""A flow keeps a lossless queue of about 0.9 s in front of the partner's host. Another host crashes, and
the error takes 1.3 s plus twice the queue's depth, which is also over 2 s after the dead host's last packet
left the queue.

`control`: the queue is empty.
"""

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told


def case():
    depth = 0 if CONTROL else 1.0
    one, two, three = Host(1), Host(2), Host(3)
    client, server, bulk = (
        Vm("client", one, "10.0.0.1").add(),
        Vm("server", two, "10.0.0.2").add(),
        Vm("bulk", three, "10.0.0.3").add(),
    )
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    backlog = one.keep_queue(client, bulk, depth)
    need(client("outcome('c', 0)") is None, "the connection ended before the crash")
    crashed = two.crash(server)
    end = client("outcome('c', 12)")
    print(
        f"queue of {backlog:.2f} s. Expected: ECONNRESET within 2 s of the host's crash; came:",
        told(end, crashed),
    )
    return in_time(end, crashed)


run(case)
