#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""A VM is registered as /proc/PID/ns/net, as Docker's containers are. That process ends its main thread, and a reload takes
the VM for dead.

`control` has no reload.
"""

import os

from rig.namespaces import CONTROL, main, until

PROGRAM = """
import ctypes, threading, time
threading.Thread(target=time.sleep, args=(600,)).start()
print("ready", flush=True)
input()
ctypes.CDLL(None).pthread_exit(0)
"""


def case(rig):
    host, program = rig.host().start(), rig.vm("db", "10.77.0.12").python(None, PROGRAM)
    program.said("ready", 60, "the program")
    path = f"/proc/{program.pid}/ns/net"
    host.ask("vm", "add", "db", "--netns", path)
    program.tell()
    until(lambda: not os.path.exists(path), 60, "the main thread's end")
    CONTROL or host.ask("agent", "reload")
    print("expected: ['db']\ncame:    ", list(host.vms()))
    return list(host.vms()) == ["db"]


main(case)
