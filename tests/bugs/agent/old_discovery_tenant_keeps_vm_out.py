#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""Nobody ever passes `--tenant`. The orchestrator only tells the agent of db's process. All VMs are shut down, the
setting changes from blue to green, and they start again in new namespaces.

`control` gives the first db no `vm add`.
"""

from rig.namespaces import CONTROL, main, until
from scenarios import discovered


def case(rig):
    host, first = rig.host(), rig.vm("first", "10.77.0.12")
    folder = discovered.enable(rig, host, "blue")
    path = discovered.mount(rig, folder, first, "db")
    host.start()
    until(lambda: "db" in host.vms(), 60, "discovery")
    anchor = rig.anchor()
    if not CONTROL:
        host.ask("vm", "add", "db", "--netns", path, "--pid", anchor.pid)
    anchor.kill()
    discovered.unmount(path)
    until(lambda: not host.vms(), 60, "db's end")
    host.config.write_text(host.config.read_text().replace("blue", "green"))
    host.stop(), host.start()
    path = discovered.mount(rig, folder, rig.vm("db", "10.77.0.13"))
    discovered.mount(rig, folder, rig.vm("web", "10.77.0.11"))
    until(lambda: "web" in host.vms(), 60, "discovery")
    found = {name: vm["tenant"] for name, vm in host.vms().items()}
    host.ask("vm", "add", "db", "--netns", path, "--pid", rig.anchor().pid)
    added = {name: vm["tenant"] for name, vm in host.vms().items()}
    print(f"expected: db and web in green\ncame:     {found} by discovery, and {added} after vm add")
    return found == added == {"db": "green", "web": "green"}


main(case)
