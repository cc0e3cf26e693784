#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
# Needs: release-0.4.0
"""Under 0.4.0, the operator adds the VM op, and the container visitor starts in its namespace. The host is upgraded.
The operator runs `agent leave`, and undoes it with `--undo` and `vm add`, as docs/operations.md says.
journal/containers.md: the container is part of the operator's VM, so op must be the only VM.

`control` starts visitor after the upgrade.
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

    def tenants():
        return {vm["name"]: vm["tenant"] for vm in host.ask("vm", "list")}

    def add():
        print(run(nearwire, "vm", "add", "op", "--netns=/run/netns/op", "--tenant=red", check=False).stderr)

    def visit():
        host.podman_run("-d", "--name=visitor", "--network=ns:/run/netns/op", command=["sleep", "600"])

    check = Steps()
    install(Path(os.environ["BOX_OLD"]).parents[1])
    nearwire = box.NEARWIRE = str(host.folder / "usr/bin/nearwire")
    box.WRAPPER = nearwire + "-runc"
    host.use_podman(), host.start_agent()
    link = "ip netns add op; ip link add op up type veth peer v netns op; ip -n op link set v up"
    run("sh", "-ec", f"{link}; ip -n op address add 10.1.0.1/24 dev v")
    add()
    CONTROL or visit()
    install(Path(NEARWIRE).parent.parent)
    run(nearwire, "agent", "reload")
    CONTROL and visit()
    assert tenants() == {"op": "red"}
    run(nearwire, "agent", "leave"), run(nearwire, "agent", "leave", "--undo")
    add()
    check("after the undoing", tenants(), {"op": "red"})
    return check


os.environ.setdefault("BOX_OLD", os.environ.get("OLD", ""))
main(case, seconds=400)
