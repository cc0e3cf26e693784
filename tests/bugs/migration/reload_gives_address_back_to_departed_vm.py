#!/usr/bin/python3
# Status: fixed
"""A primary VM departs, and a standby on the same host takes over its floating address, which `vm add`
accepts. A client connects to the standby. The agent is reloaded. When the primary's process then ends, the
client's healthy, busy connection to the standby is reset. It depends on the names: the departed VM must
sort after the new owner.

Control: no reload.
"""

import time

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host().start()
    web, standby, primary = (
        rig.vm("web", "10.77.0.11"),
        rig.vm("db1", "10.77.0.12"),
        rig.vm("db2", "10.77.0.13"),
    )
    primary.ip("address", "add", "10.77.0.100/24", "dev", "eth0")
    hypervisor = rig.anchor()
    web.add(host), standby.add(host, "--pid", rig.anchor().pid), primary.add(host, "--pid", hypervisor.pid)
    host.ask("vm", "depart", "db2")
    primary.ip("address", "delete", "10.77.0.100/24", "dev", "eth0")
    standby.ip("address", "add", "10.77.0.100/24", "dev", "eth0")
    standby.add(host)
    standby.address = "10.77.0.100"
    client, _ = rig.talk(web, standby)
    host.wait_for_rings()
    if not CONTROL:
        host.ask("agent", "reload")
    time.sleep(1)
    hypervisor.kill()
    error = client.said("error", 4)
    print("expected: the connection to the standby goes on")
    print("came:    ", error or "it goes on")
    return not error and client.is_talking()


main(case)
