#!/usr/bin/python3
# Status: fixed
"""Under ctr --cni with the plugin, db names the tenant blue, and the operator overrides that with red. Its task is
restarted. The override must outlast that.

`control`: it names no tenant.
"""
from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.tenants import Steps


def case(host):
    def start():
        choice = [] if CONTROL else ["--annotation=nearwire/tenant=blue"]
        run(*host.ctr_words("db", "-d", "--null-io", "--cni", *choice, command=["sleep", "600"]))
        [vm] = host.ask("vm", "list")
        return vm

    check = Steps()
    host.start_agent(), host.use_containerd({"type": "nearwire"})
    vm = start()
    run(NEARWIRE, "vm", "add", vm["name"], "--netns", vm["netns"], "--tenant=red")
    run("ctr", "task", "rm", "-f", "db"), run("ctr", "container", "rm", "db")
    run("rm", "-rf", "/var/lib/cni/networks/shop")
    check("after the restart", start()["tenant"], "red")
    return check


main(case, seconds=300)
