#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""Containers of real engines restart, get sidecars, are renamed and are restored. Each must have the tenant that was declared
for it. If that is not known it must be alone, and a stranger must never get it.

`control` runs the same steps.
"""

from rig.box import NEARWIRE, main, run, until
from scenarios import restarting_move
from scenarios.restarting_move import podman
from scenarios.reused_ids import Containers
from scenarios.tenants import Steps, kind_of


def case(host):
    def vms():
        return {vm["name"]: vm for vm in host.ask("vm", "list")}

    def expect(step, **tenants):
        check(step, {name: kind_of(vms()[name.replace("_", "-")]["tenant"]) for name in tenants}, tenants)

    def give(name, tenant):
        run(NEARWIRE, "vm", "add", name, "--netns", vms()[name]["netns"], "--tenant", tenant)

    def restart(name):
        ctr.delete(name), ctr.start(name, name)

    def with_plugin():
        run("rm", "-rf", "/var/lib/cni/networks/shop")
        options = "--cni", "--annotation=nearwire/name=shop", "--annotation=nearwire/tenant=blue"
        run(*host.ctr_words("shop", "-d", "--null-io", *options, command=["sleep", "600"]))

    def start(name):
        host.podman_run("-d", f"--name={name}", command=["sleep", "600"])

    check, ctr = Steps(), Containers(host, "a", "b", plugins=[{"type": "nearwire"}])
    ctr.give_tenant_beside("debug", "a", "red"), ctr.give_tenant_beside("debug", "b", "blue")
    restart("a")
    expect("an id that a user has chosen proves nothing", a="alone", b="blue")
    run(NEARWIRE, "tenant", "set", "container/a", "red"), run(NEARWIRE, "tenant", "set", "container/b", "blue")
    run(NEARWIRE, "agent", "reload")
    until(lambda: vms()["a"]["tenant"] == "red", "the reload to follow the declaration", 60)
    restart("a"), restart("b")
    expect("declared, after sidecars of one id", a="red", b="blue")
    before = vms()["b"]["incarnation"]
    ctr.start("debug", "b"), run(NEARWIRE, "agent", "reload"), ctr.delete("debug")
    check("a sidecar and a reload change nothing", (vms()["b"]["tenant"], vms()["b"]["incarnation"]), ("blue", before))
    ctr.start("debug", "b"), restart("b")
    expect("a restart while a sidecar holds the network", b="blue")

    with_plugin(), give("shop", "red"), ctr.delete("shop"), with_plugin()
    expect("an override of an annotation, by a chosen id", shop="alone")
    run(NEARWIRE, "tenant", "set", "container/shop", "red"), ctr.delete("shop"), with_plugin()
    expect("the same, declared", shop="red")
    for name in "a", "b", "debug", "shop":
        ctr.delete(name)

    host.stop_agent(), restarting_move.prepare(host)
    start("c"), give("c", "red"), podman("rename", "c", "old"), podman("restart", "-t0", "old"), start("c")
    expect("a renamed container, and a stranger with its name", old="red", c="alone")
    give("c", "green"), podman("restart", "-t0", "old", "c")
    expect("each has its own declaration", old="red", c="green")
    run(NEARWIRE, "tenant", "set", "container/d", "red"), start("d"), podman("rename", "d", "old-d"), start("d")
    expect("a replacement beside a declared name", d="red", d_2="red")
    start("e"), give("e", "red"), podman("rename", "e", "old-e"), start("e")
    expect("a replacement while its predecessor has the name", e="red", e_2="alone")
    podman("rm", "-fat0")

    start("moving"), give("moving", "red")
    restarting_move.export(host, "moving"), restarting_move.restore(host)
    expect("restored", moving="red")
    give("moving", "blue"), podman("rm", "-ft0", "moving"), restarting_move.restore(host)
    expect("from a checkpoint that is older than the host's declaration", moving="alone")
    podman("restart", "-t0", "moving")
    expect("and after a restart", moving="blue")
    return check


main(case, seconds=550)
