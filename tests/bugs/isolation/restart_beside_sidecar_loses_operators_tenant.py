#!/usr/bin/python3
# Status: fixed
"""Under containerd, web has the operator's tenant blue, and has been restarted once. It is restarted again while
a sidecar holds its network, and must stay in blue.

`control` has no sidecar.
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
    link = "ip netns add web; ip link add web up type veth peer v netns web; ip -n web link set v up"
    run("sh", "-ec", f"{link}; ip -n web address add 10.1.0.1/24 dev v")
    start("web", "web")
    run(NEARWIRE, "vm", "add", "web", "--netns=/run/netns/web", "--tenant=blue")
    delete("web"), start("web", "web")
    CONTROL or start("debug", "web")
    delete("web"), start("web", "web")
    check("after web's restart", tenants(), {"web": "blue"})
    return check


main(case, seconds=200)
