#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""Under containerd, a container `debug` is in db's network when the operator gives db the tenant red. It is deleted.
A new `debug` then joins web, which is in the default tenant and must stay there.

`control`: the second one has another id.
"""

from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.tenants import Steps


def case(host):
    def start(name, *options):
        run(*host.ctr_words(name, "-d", "--null-io", *options, command=["sleep", "600"]))

    def delete(name):
        run("ctr", "task", "rm", "-f", name), run("ctr", "container", "rm", name)

    def vms():
        return {vm["name"]: vm for vm in host.ask("vm", "list")}

    def tenants():
        return {name: vm["tenant"] for name, vm in vms().items()}

    check = Steps()
    host.start_agent(), host.use_containerd()
    for number, name in enumerate(["db", "web"], 1):
        link = f"ip netns add {name}; ip link add {name} up type veth peer v netns {name}; ip -n {name} link set v up"
        run("sh", "-ec", f"{link}; ip -n {name} address add 10.1.0.{number}/24 dev v")
        start(name, f"--with-ns=network:/run/netns/{name}")
    start("debug", "--with-ns=network:/run/netns/db")
    run(NEARWIRE, "vm", "add", "db", "--netns", vms()["db"]["netns"], "--tenant=red")
    delete("debug")
    before = tenants()
    second = "debug2" if CONTROL else "debug"
    start(second, "--with-ns=network:/run/netns/web")
    check("beside it", tenants(), before)
    delete(second)
    check("after its deletion", tenants(), before)
    return check


main(case, seconds=200)
