#!/usr/bin/python3
# Status: fixed
"""`vm add --tenant` isolates a VM or a container. It starts again in a new namespace, and is back in the common tenant.

`control` names the tenant after each start.
"""

from rig.namespaces import CONTROL, main, sh, until
from scenarios import discovered
from scenarios.empty_qemu import Qemu
from scenarios.tenants import Steps, plugin

AGAIN = ["--tenant", "red"] * CONTROL


def case(rig):
    def fresh(name):
        vm = rig.vm(f"v{len(rig.namespaces)}", f"10.77.0.{len(rig.namespaces) + 10}")
        vm.name = name
        return vm

    def tenant(name):
        return host.vms().get(name, {}).get("tenant")

    check, host = Steps(), rig.host()
    folder = discovered.enable(rig, host)
    host.start()
    anchor = rig.anchor()
    fresh("db").add(host, "--tenant", "red", "--pid", anchor.pid)
    anchor.kill()
    until(lambda: "db" not in host.vms(), 60, "the crash")
    if not CONTROL:
        discovered.mount(rig, folder, fresh("db"))
    host.stop(), host.start()
    check("discovery", tenant("db"), None)
    fresh("db").add(host, *AGAIN)
    check("after a crash", tenant("db"), "red")
    host.ask("vm", "remove", "db", "--crashed")
    (db := fresh("db")).add(host, *AGAIN)
    check("after a report", tenant("db"), "red")
    sh("ip", "netns", "delete", db.netns.split("/")[-1])
    fresh("db").add(host, *AGAIN)
    check("after no report", tenant("db"), "red")

    machine = ["vm", "add", "guest", "--address", "10.77.0.200", "--qemu"]
    first = Qemu(rig, "first")
    host.ask(*machine, first.monitor, "--tenant", "red")
    first.program.kill()
    until(lambda: "guest" not in host.vms(), 60, "QEMU's end")
    host.ask(*machine, Qemu(rig, "second").monitor, *AGAIN)
    check("under QEMU", tenant("guest"), "red")

    plugin(host, "ADD", web := fresh("web"))
    web.add(host, "--tenant", "red")
    plugin(host, "DEL", web)
    host.ask("agent", "reload")
    plugin(host, "ADD", web := fresh("web"))
    if CONTROL:
        web.add(host, *AGAIN)
    check("a container's restart", tenant("web"), "red")
    if CONTROL:
        return check
    host.stop()
    plugin(host, "DEL", web)
    sh("ip", "netns", "delete", web.netns.split("/")[-1])
    plugin(host, "ADD", web := fresh("web"))
    host.start()
    check("one that no agent saw", until(lambda: tenant("web"), 60, "web"), "red")
    plugin(host, "DEL", web)
    plugin(host, "ADD", web := fresh("web"), container="namesake")
    check("a new container of that name is alone", tenant("web") not in ("red", "shop", None), True)
    web.add(host, "--tenant", "shop")
    plugin(host, "DEL", web, container="namesake")
    plugin(host, "ADD", fresh("web"), container="third")
    check("after the operator's word", tenant("web"), "shop")

    host.ask("vm", "remove", "db")
    said = host.ask("vm", "add", "db", "--netns", fresh("db").netns).stderr
    check("a removed VM's namesake is alone", (tenant("db") not in ("red", ""), "--tenant" in said), (True, True))
    return check


main(case)
