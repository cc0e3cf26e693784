#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""The plugin adds a namespace with the address of a checkpointed container, and deletes it again. The namespace lasts,
gets another address, and is added by hand with no tenant. It must not be in the deleted container's.

`control`: no container is awaited.
"""

from rig.namespaces import CONTROL, main
from scenarios.tenants import plugin


def case(rig):
    host, web = rig.host().start(), rig.vm("web", "10.77.0.11")
    plugin(host, "ADD", web)
    if not CONTROL:
        host.ask("vm", "depart", "web", "--images", rig.folder / "images")
    web.ip("link", "del", "eth0")
    plugin(host, "DEL", web)
    spare = rig.vm("spare", web.address)
    plugin(host, "ADD", spare), plugin(host, "DEL", spare)
    spare.ip("address", "flush", "dev", "eth0"), spare.ip("address", "add", "10.77.0.99/24", "dev", "eth0")
    host.ask("vm", "add", "other", "--netns", spare.netns)
    came = host.vms()["other"]["tenant"]
    print(f"expected: the empty tenant\ncame:     {came!r}")
    return came == ""


main(case)
