#!/usr/bin/python3
"""A host crashes, and another machine takes its address at once. The dead VM's partner is owed an error."""

import time

from rig.hosts import Host, Vm, in_time, need, run, sh, told


def case() -> bool:
    one, two, three = Host(1), Host(2), Host(3, start=False)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    time.sleep(1)
    crashed = two.crash(server)
    sh(f"ip -n {three.ns} addr add 192.0.2.2/24 dev hub0; ip -n {one.ns} neigh flush all")
    three.settings.append("fleet.listen=192.0.2.2:7946")
    three.start()
    end = client("outcome('c', 10)")
    print(told(end, crashed))
    return bool(in_time(end, crashed))


run(case)
