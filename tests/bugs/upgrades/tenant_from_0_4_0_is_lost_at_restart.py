#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
# Needs: release-0.4.0
"""Under 0.4.0, the operator gives the container db the tenant red. The host is upgraded,
and db is then restarted. docs/tenants.md: the tenant outlasts that.

`control` repeats the `vm add` after the upgrade.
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

    def db():
        [vm] = host.ask("vm", "list")
        return vm

    def give():
        run(nearwire, "vm", "add", "db", "--netns", db()["netns"], "--tenant=red")

    check = Steps()
    install(Path(os.environ["BOX_OLD"]).parents[1])
    nearwire = box.NEARWIRE = str(host.folder / "usr/bin/nearwire")
    box.WRAPPER = nearwire + "-runc"
    host.use_podman(), host.start_agent()
    host.podman_run("-d", "--name=db", command=["sleep", "600"])
    give()
    install(Path(NEARWIRE).parent.parent)
    run(nearwire, "agent", "reload")
    assert db()["tenant"] == "red"
    CONTROL and give()
    run("podman", "stop", "-t0", "db"), run("podman", "start", "db")
    check("after its restart", db()["tenant"], "red")
    return check


os.environ.setdefault("BOX_OLD", os.environ.get("OLD", ""))
main(case, seconds=400)
