#!/usr/bin/python3
"""A host is cut off for 0.9 s, while a queue of about 1 s stands in front of its VM's partner."""

import time

from rig.hosts import Host, Vm, need, run, sh


def case() -> bool:
    one, two, three = Host(1), Host(2), Host(3)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    bulk = Vm("bulk", three, "10.0.0.3").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    depth = one.keep_queue(client, bulk, 1.0)
    sh("tc qdisc add dev up2 root pfifo limit 0; tc -n " + two.ns + " qdisc add dev wire0 root pfifo limit 0")
    time.sleep(0.9)
    sh("tc qdisc del dev up2 root; tc -n " + two.ns + " qdisc del dev wire0 root")
    end = client("outcome('c', 5)")
    print(f"queue of {depth:.2f} s; the read:", end or "still waits")
    return end is None


run(case)
