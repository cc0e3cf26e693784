#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""Each row gives a VM the tenant red, ends it, and starts another of that name with no tenant. Only `tenant set` may put
that one in red. Otherwise it must be alone, in a tenant that no other VM has.

`control` runs the same rows.
"""

import itertools

from rig.namespaces import main, sh, until
from scenarios import discovered
from scenarios.empty_qemu import Qemu
from scenarios.tenants import Steps, kind_of, plugin


def case(rig):
    def fresh(name):
        vm = rig.vm(f"v{next(numbers)}", f"10.77.0.{next(numbers)}")
        vm.name = name
        return vm

    def tenant(name):
        return until(lambda: host.vms().get(name), 60, name)["tenant"]

    # Each starts a VM, and returns a function that ends it.
    def namespace(name, *words, end="crash"):
        anchor, vm = rig.anchor(), fresh(name)
        said.append(host.ask("vm", "add", name, "--netns", vm.netns, "--pid", anchor.pid, *words).stderr)
        return {
            "crash": lambda: (anchor.kill(), until(lambda: name not in host.vms(), 60, "the crash")),
            "report": lambda: host.ask("vm", "remove", name, "--crashed"),
            "removal": lambda: host.ask("vm", "remove", name),
            "no word": lambda: sh("ip", "netns", "delete", vm.netns.split("/")[-1]),
        }[end]

    def found_first(name, *words):
        anchor, vm = rig.anchor(), fresh(f"ns{next(numbers)}")
        path = discovered.mount(rig, folder, vm)
        tenant(vm.name)
        said.append(host.ask("vm", "add", name, "--netns", path, "--pid", anchor.pid, *words).stderr)
        return lambda: (anchor.kill(), until(lambda: name not in host.vms(), 60, "the crash"))

    def machine(name, *words):
        qemu = Qemu(rig, f"q{next(numbers)}")
        said.append(host.ask("vm", "add", name, "--address", f"10.77.0.{next(numbers)}", "--qemu", qemu.monitor, *words).stderr)
        return lambda: (qemu.program.kill(), until(lambda: name not in host.vms(), 60, "QEMU's end"))

    def container(name, *words, id=None, unseen=False):
        vm, holder = fresh(name), id or f"c{next(numbers)}"
        unseen and host.stop()
        plugin(host, "ADD", vm, container=holder)
        unseen and host.start()
        words and vm.add(host, *words)
        return lambda: plugin(host, "DEL", vm, container=holder)

    check, host, numbers, said, alone = Steps(), rig.host(), itertools.count(10), [], []
    folder = discovered.enable(rig, host)
    host.start()
    rows = [  # how it starts, the subject that is set to red, and where the second one must be
        *((namespace, {"end": end}, None, "alone") for end in ("crash", "report", "removal", "no word")),
        *((namespace, {"end": end}, "vm/{}", "red") for end in ("crash", "report", "no word")),
        (namespace, {"end": "removal"}, "vm/{}", "alone"),
        (namespace, {}, "container/{}", "alone"),
        (found_first, {}, None, "alone"),
        (found_first, {}, "vm/{}", "red"),
        (machine, {}, None, "alone"),
        (machine, {}, "vm/{}", "red"),
        (container, {}, None, "alone"),
        (container, {}, "container/{}", "red"),
        (container, {"id": "chosen"}, None, "alone"),
        (container, {"id": "declared"}, "id/declared", "red"),
        (container, {"id": "a" * 64}, None, "red"),
        (container, {"id": "b" * 64, "unseen": True}, None, "red"),
        (container, {"unseen": True}, None, "alone"),
    ]
    for number, (start, options, subject, expected) in enumerate(rows):
        name = f"db{number}"
        end = start(name, "--tenant", "red", **options)
        assert tenant(name) == "red"
        subject and host.ask("tenant", "set", subject.format(name), "red")
        end()
        host.ask("agent", "reload")
        start(name, **options)
        check(f"{start.__name__} {options} {subject}", kind_of(tenant(name)), expected)
        start is container or check("  a warning", "--tenant" in said[-1], expected == "alone")
        alone += [tenant(name)] * (expected == "alone")
    check("those that are alone differ", len(set(alone)), len(alone))

    namespace("hidden", "--tenant", "red")()
    discovered.mount(rig, folder, fresh("hidden"))
    host.stop(), host.start()
    check("discovery leaves a namesake out", "hidden" in host.vms(), False)
    container("web", "--tenant", "red")(), container("web", "--tenant", "shop")(), container("web")
    check("once the operator has let a namesake out", tenant("web"), "shop")
    check("the list", "unknown (was red)" in host.ask("tenant", "list").stdout, True)
    host.ask("tenant", "unset", "vm/hidden"), namespace("hidden")
    check("after `unset`", tenant("hidden"), "")
    for words in ("set", "db", "red"), ("unset", "vm/"), ("set", "vm/a\n", "red"), ("set", "vm/a", "r" * 200):
        check(f"{words} is refused", host.ask("tenant", *words, check=False).returncode != 0, True)
    host.ask("tenant", "set", "vm/empty", ""), namespace("empty")
    check("the empty tenant can be declared", tenant("empty"), "")
    return check


main(case)
