#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""docs/operations.md: `agent leave` "unregisters every VM that is not migrating". One that QEMU is sending
needs the agent to allow its last step.

`control` leaves `agent leave` out.
"""

import time

from rig.namespaces import CONTROL, NEARWIRE, main, until
from scenarios.empty_qemu import Qemu


def case(rig):
    one, two = rig.host("one", "10.77.0.1").start(), rig.host("two", "10.77.0.2").start()
    old, new = Qemu(rig, "old"), Qemu(rig, "new", "-incoming", "defer")
    one.ask("vm", "add", "cache", "--qemu", old.monitor, "--address", "10.77.0.12")
    old.ask("migrate-set-parameters", **{"max-bandwidth": 10_000})  # as if it had much memory
    target = ["--qemu", new.monitor, "--uri", f"unix:{rig.folder}/stream", "--to-state-dir", two.state]
    command = rig.start(NEARWIRE, "vm", "migrate", "cache", "--state-dir", one.state, *target)
    until(lambda: old.ask("query-migrate").get("status") == "active", 60, "the copy")
    if not CONTROL:
        one.ask("agent", "leave")
    time.sleep(1)
    old.ask("migrate-set-parameters", **{"max-bandwidth": 10**9})
    until(lambda: command.process.poll() is not None, 60, "the command's end")
    print(*command.lines)
    if command.process.returncode:
        print(one.ask("vm", "arrive", "cache", check=False).stderr, end="")
    time.sleep(10)
    states = [old.state(), new.state()]
    print("expected: one of the two QEMUs runs the VM\ncame:    ", states)
    return "running" in states


main(case)
