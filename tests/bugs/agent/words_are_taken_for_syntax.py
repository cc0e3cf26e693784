#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""The command line's library takes a VM named [ab] for a list and one named ++ for the end of a subcommand. It takes
the word after --tenant= for the tenant, and reads --incarnation 010 as eight.

Control: plain names and numbers.
"""

import json

from rig.namespaces import CONTROL, NEARWIRE, main, sh

NAMES = ["ab", "cd"] if CONTROL else ["[ab]", "[a,b]", "[]", "++", "%%", "{}", "a=", "status", "list"]


def case(rig):
    host = rig.host().start()
    vm = rig.vm("vm", "10.77.0.11")
    faults = []

    def expect(what, wanted, came):
        if came != wanted:
            faults.append(f"{what}: expected {wanted!r}, and {came!r} came")

    def ask(*words):
        done = sh(NEARWIRE, *words[:2], "--state-dir", host.state, *words[2:], check=False)
        expect(" ".join(words), "", done.stderr)
        return done.stdout.strip()

    for name in NAMES:
        ask("vm", "add", name, "--netns", vm.netns, "--tenant", name)
        expect("the VMs", {name: name}, {each["name"]: each["tenant"] for each in host.vms().values()})
        ask("ss", name)
        for words in ["--vm", name], [f"--vm={name}"], ["--vm", name, name]:
            ask("agent", "tcp", *words)
            expect(" ".join(words), [name], host.status()["tcp_vms"])
            host.call("tcp", vms=host.status()["tcp_vms"], on=False)
        ask("vm", "depart", name, "--to", name), ask("vm", "arrive", name), ask("vm", "remove", name)
        for left in host.vms():
            host.call("remove", name=left)
        checked = sh(NEARWIRE, "agent", "--check", "--config", host.config, "--name", name, check=False)
        expect("the host", name, checked.stderr or json.loads(checked.stdout)["configuration"]["settings"]["name"])

    vm = rig.vm("vm2", "10.77.0.12")  # The first namespace has had a tenant under other names.
    tenant, ten = (["--tenant", ""], "10") if CONTROL else (["--tenant="], "010")
    expect("the incarnation", "10", ask("vm", "add", "vm", "--netns", vm.netns, "--incarnation", ten))
    ask("vm", "add", "vm", "--netns", vm.netns, "--pid", f"  {rig.anchor().pid}")  # as ps pads it
    ask("vm", "add", *tenant, "vm", "--netns", vm.netns)

    host.ask("vm", "depart", "vm")
    for complaint, *words in [] if CONTROL else [
        ("--netns: it is empty", "vm", "arrive", "vm", "--netns", ""),
        ("is too large", "vm", "arrive", "vm", "--netns", vm.netns, "--incarnation", str(2**64)),
        ("is not a whole number", "vm", "add", "vm", "--netns", vm.netns, "--pid", "1.5"),
        ("must be UTF-8", "vm", "remove", "caf\udce9"),
        ("is not a number", "top", "--count", "1", "--interval", "nan"),
    ]:
        refused = host.ask(*words, check=False)
        expect(ascii(words), complaint, complaint if complaint in refused.stderr else refused.stderr)
    expect("the state", "departed", host.vms()["vm"]["state"])
    print(*faults, sep="\n")
    return not faults


main(case)
