#!/usr/bin/python3
# Status: fixed
"""Under containerd, `debug` is in db's network when the operator gives db red. web gets blue and is restarted. A new `debug`
joins web, and the agent is reloaded. web must stay in blue, as the same run.

`control`: the second one has another id.
"""
import time
from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.tenants import Steps


def case(host):
    def start(name, netns):
        run(*host.ctr_words(name, "-d", "--null-io", f"--with-ns=network:/run/netns/{netns}", command=["sleep", "600"]))

    def delete(name):
        run("ctr", "task", "rm", "-f", name), run("ctr", "container", "rm", name)

    def web():
        return next((vm["tenant"], vm["incarnation"]) for vm in host.ask("vm", "list") if vm["name"] == "web")

    check = Steps()
    host.start_agent(), host.use_containerd()
    for number, name in enumerate(["db", "web"], 1):
        link = f"ip netns add {name}; ip link add {name} up type veth peer v netns {name}; ip -n {name} link set v up"
        run("sh", "-ec", f"{link}; ip -n {name} address add 10.1.0.{number}/24 dev v")
        start(name, name)
    start("debug", "db")
    run(NEARWIRE, "vm", "add", "db", "--netns=/run/netns/db", "--tenant=red")
    run(NEARWIRE, "vm", "add", "web", "--netns=/run/netns/web", "--tenant=blue")
    delete("debug"), delete("web"), start("web", "web")
    before = web()
    check("after its restart", before[0], "blue")
    second = "debug2" if CONTROL else "debug"
    start(second, "web")
    check("beside it", web(), before)
    run(NEARWIRE, "agent", "reload"), time.sleep(2)
    check("after the reload", web(), before)
    delete(second)
    check("after its deletion", web(), before)
    return check


main(case, seconds=400)
