#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""The operator isolates alice's container `web` in the tenant red. While it runs, bob starts a `web` of his own, which
lands in red. docs/tenants.md promises a new container with that name "a tenant of its own".

`control` gives bob's container another id.
"""

from rig.box import CONTROL, NEARWIRE, Process, main, run, until


def case(host):
    def start(owner, name):
        known = host.vms()
        run("ctr", "-n", owner, "image", "import", host.image())
        words = host.ctr_words(name, "--rm", "--cni", command=["sleep", "600"])
        words[words.index("--cgroup") + 1] += owner
        Process("ctr", "-n", owner, *words[1:])
        return until(lambda: [vm for vm in host.ask("vm", "list") if vm["name"] not in known], name, 60)[0]

    host.use_containerd()
    host.start_agent()
    alices = start("alice", "web")
    run(NEARWIRE, "vm", "add", alices["name"], "--netns", alices["netns"], "--tenant", "red")
    bobs = start("bob", "other" if CONTROL else "web")
    print(f"expected: bob's container is not in red\ncame:     {bobs['name']} in {bobs['tenant']}")
    return bobs["tenant"] != "red"


main(case, seconds=300)
