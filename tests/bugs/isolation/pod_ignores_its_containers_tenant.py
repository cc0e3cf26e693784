#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""The only container of a Podman pod names a tenant. The pod's infra container has started first, and names none.

`control` runs the containers in no pod.
"""

from rig.box import CONTROL, IMAGE, WRAPPER, main, run, until
from scenarios.tenants import Steps


def case(host):
    def make_pod(name):
        if CONTROL:
            return
        infra = ["--infra-image=localhost/pause:1", f"--cgroup-parent={host.cgroup}"]
        run("podman", "--runtime", WRAPPER, "pod", "create", *infra, "-v/usr:/usr:ro", name)
        run("podman", "--runtime", WRAPPER, "pod", "start", name)

    def start(name, pod, tenant):
        where = [f"--cgroup-parent={host.cgroup}", "-v/usr:/usr:ro"] if CONTROL else [f"--pod={pod}"]
        options = [f"--name={name}", *where, f"--annotation=nearwire/tenant={tenant}"]
        run("podman", "--runtime", WRAPPER, "run", "-d", "--pull=never", *options, IMAGE, "sleep", "600")

    def tenants():
        return sorted(vm["tenant"] for vm in host.ask("vm", "list"))

    def runs():
        return sorted(vm["incarnation"] for vm in host.ask("vm", "list"))

    check = Steps()
    host.start_agent(), host.use_podman()
    run("podman", "load", "--input", host.image("localhost/pause:1", Entrypoint=["/usr/bin/sleep", "600"]))
    make_pod("one"), start("db", "one", "red")
    check("the only container", tenants(), ["red"])

    make_pod("two")
    host.stop_agent()
    start("web", "two", "yellow")
    host.start_agent()
    until(lambda: tenants() == ["red", "yellow"], "", fatal=False)
    check("one that starts with no agent", tenants(), ["red", "yellow"])

    if not CONTROL:
        start("sidecar", "one", "blue")
        check("a second container", tenants(), ["red", "yellow"])
        before = runs()
        run("podman", "rm", "-ft0", "db", "web")
        host.stop_agent(), host.start_agent()
        check("the pods outlast those containers", runs(), before)
    return check


main(case, seconds=500)
