#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A container on a network with the plugin is moved by CRIU alone, with the manual's commands. The end of its link
stands for the dump. The plugin's ADD for the new namespace is put off, and `vm arrive` must keep its tenant.

`control` gives `vm arrive` the tenant.
"""

from rig.namespaces import CONTROL, main
from scenarios.tenants import plugin


def case(rig):
    host, web, images = rig.host().start(), rig.vm("web", "10.77.0.11"), rig.folder / "images"
    plugin(host, "ADD", web)
    host.ask("vm", "depart", "web", "--images", images)
    web.ip("link", "del", "eth0")
    plugin(host, "DEL", web)
    restored = rig.vm("restored", web.address)
    restored.name = "web"
    plugin(host, "ADD", restored)
    host.ask("vm", "arrive", "web", "--netns", restored.netns, "--images", images, *["--tenant", "shop"] * CONTROL)
    came = {name: vm["tenant"] for name, vm in host.vms().items()}
    print("expected: web in the plugin's tenant, shop\ncame:    ", came)
    return came == {"web": "shop"}


main(case)
