#!/usr/bin/python3
# Status: fixed
"""Discovery is on. The operator adds the VM `db`, whose namespace has another name, with --tenant red. The VM crashes
and is added again in a new namespace with no --tenant. docs/migration-reference.md: "After a crash it also gives that
tenant to the NAME in a new namespace". It silently gets discovery's tenant, and shares memory with its VMs.

`control` has discovery off.
"""

from rig.namespaces import CONTROL, main, sh, until


def case(rig):
    def boot(name, address):
        vm = rig.vm(name, address)
        (path := found / name).touch()
        sh("mount", "--bind", vm.netns, path)
        rig.mounts.append(path)
        vm.netns = path
        CONTROL or until(lambda: name in host.vms(), 60, "discovery")
        return vm

    host = rig.host()
    (found := rig.folder / "netns").mkdir()
    host.config.write_text("" if CONTROL else f'[discovery]\nenabled = true\nfolder = "{found}"\n')
    host.start()
    first, anchor = boot("ns-1", "10.77.0.12"), rig.anchor()
    host.ask("vm", "add", "db", "--netns", first.netns, "--tenant", "red", "--pid", anchor.pid)
    first.ip("link", "delete", "eth0")
    anchor.kill()
    until(lambda: "db" not in host.vms(), 60, "the crash")
    second = boot("ns-2", "10.77.0.13")
    host.ask("vm", "add", "db", "--netns", second.netns, "--pid", rig.anchor().pid)
    print("expected: red\ncame:    ", tenant := host.vms()["db"]["tenant"])
    return tenant == "red"


main(case)
