#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
# Needs: release-0.4.0
"""Under 0.4.0 and containerd, the containers w1 and w2 both ask for the name web, and the operator gives w1's VM
the tenant red. The host is upgraded, and w2 is restarted. It must keep the default tenant, as it does under Podman.

`control` gives no tenant.
"""
import os
import shutil
from pathlib import Path
from rig import box
from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.tenants import Steps


def case(host):
    def replace(source, target):
        Path(target).unlink(missing_ok=True), shutil.copy2(source, target)

    def install(build):
        for part in "bin", "lib":
            shutil.copytree(Path(build) / part, host.folder / "usr" / part, copy_function=replace, dirs_exist_ok=True)

    def start(name):
        options = f"--with-ns=network:/run/netns/{name}", "--annotation=nearwire/name=web"
        run(*host.ctr_words(name, "-d", "--null-io", *options, command=["sleep", "600"]))

    def tenants():
        return {vm["name"]: vm["tenant"] for vm in host.ask("vm", "list")}

    check = Steps()
    install(Path(os.environ["BOX_OLD"]).parents[1])
    nearwire = box.NEARWIRE = str(host.folder / "usr/bin/nearwire")
    box.WRAPPER = nearwire + "-runc"
    host.start_agent(), host.use_containerd()
    for number, name in (1, "w1"), (2, "w2"):
        link = f"ip netns add {name}; ip link add {name} up type veth peer v netns {name}; ip -n {name} link set v up"
        run("sh", "-ec", f"{link}; ip -n {name} address add 10.1.0.{number}/24 dev v")
        start(name)
    CONTROL or run(nearwire, "vm", "add", "web", "--netns=/run/netns/w1", "--tenant=red")
    before = tenants()
    install(Path(NEARWIRE).parent.parent)
    run(nearwire, "agent", "reload")
    assert tenants() == before
    run("ctr", "task", "rm", "-f", "w2"), run("ctr", "container", "rm", "w2"), start("w2")
    check("after w2's restart", tenants(), before)
    return check


os.environ.setdefault("BOX_OLD", os.environ.get("OLD", ""))
main(case, seconds=400)
