#!/usr/bin/python3
# Status: fixed
# Ringless: It checks who may use the agent, and how it files their VMs, which needs no ring.
"""Under containerd, `debug` is in db's network when the operator gives db red, and is deleted. A new `debug` joins web,
which has the default tenant. web is restarted while debug runs. It must not be in red.

`control`: the second one has another id.
"""
from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.tenants import Steps


def case(host):
    def start(name, netns):
        run(*host.ctr_words(name, "-d", "--null-io", f"--with-ns=network:/run/netns/{netns}", command=["sleep", "600"]))

    def delete(name):
        run("ctr", "task", "rm", "-f", name), run("ctr", "container", "rm", name)

    def tenants():
        return {vm["name"]: vm["tenant"] for vm in host.ask("vm", "list")}

    check = Steps()
    host.start_agent(), host.use_containerd()
    for number, name in enumerate(["db", "web"], 1):
        link = f"ip netns add {name}; ip link add {name} up type veth peer v netns {name}; ip -n {name} link set v up"
        run("sh", "-ec", f"{link}; ip -n {name} address add 10.1.0.{number}/24 dev v")
        start(name, name)
    start("debug", "db")
    run(NEARWIRE, "vm", "add", "db", "--netns=/run/netns/db", "--tenant=red")
    delete("debug")
    before = tenants()
    second = "debug2" if CONTROL else "debug"
    start(second, "web")
    check("beside it", tenants(), before)
    delete("web"), start("web", "web")
    check("after web's restart", tenants(), before)
    delete(second)
    check("after the sidecar's deletion", tenants(), before)
    return check


main(case, seconds=200)
