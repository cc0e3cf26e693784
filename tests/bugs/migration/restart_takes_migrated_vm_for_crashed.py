#!/usr/bin/python3
# Status: fixed
"""Two hosts with no fleet (the default). VMs migrate as the manual says: `vm depart`, `vm arrive` at the
target, and then the source's --pid ends and `vm remove` follows at once. The source's agent restarts just
then, and `vm remove` waits for it. The new agent sometimes takes such a VM for crashed within a
millisecond, with none of the 0.5 s of grace, and resets the living VM's connections. This is not the late
`vm remove` of migrated_vm_is_taken_for_crashed.py: it comes within the grace.

Control: the agent is restarted just before the processes end.
"""

import time

from rig.namespaces import CONTROL, NEARWIRE, NotSetUp, main
from rig.verdict import Missed


def case(rig):
    source, target = rig.host("source", "10.77.0.1").start(), rig.host("target", "10.77.0.2").start()
    web = rig.vm("web", "10.77.0.11")
    web.add(source)
    vms = [rig.vm(f"db{number}", f"10.77.0.{20 + number}") for number in range(4)]
    clients = [rig.talk(web, vm)[0] for vm in vms]
    end, rounds = time.monotonic() + (15 if CONTROL else 40), 0
    while time.monotonic() < end:
        rounds += 1
        anchors = [rig.anchor() for _ in vms]
        numbers = [vm.add(source, "--pid", anchor.pid) for vm, anchor in zip(vms, anchors)]
        source.wait_for_rings()
        for vm, number in zip(vms, numbers):
            source.ask("vm", "depart", vm.name)
            target.ask("vm", "arrive", vm.name, "--netns", vm.netns, "--incarnation", number, "--tenant", "")
        source.stop()
        if CONTROL:
            source.start()
        began = time.monotonic()
        for anchor in anchors:
            anchor.kill()
        removals = [rig.start(NEARWIRE, "vm", "remove", vm.name, "--state-dir", source.state) for vm in vms]
        if not CONTROL:
            source.start()
        if any(each.process.wait() for each in removals):
            raise NotSetUp("vm remove failed")
        took = time.monotonic() - began
        time.sleep(1.5)
        if errors := [line for client in clients if (line := client.said("error"))]:
            if took > 0.45:
                raise Missed("too slow to tell from the known bug")
            print("expected: every connection goes on")
            print(
                f"came:     in round {rounds}, with every `vm remove` done {took:.2f} s after the end: {errors}"
            )
            return False
        for vm in vms:
            target.ask("vm", "remove", vm.name)
    print(f"every connection went on, in {rounds} rounds")
    return True


main(case)
