#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""Discovery has registered 400 VMs of 16 addresses each. `agent leave` and its undoing each keep the agent's main thread
for many seconds, in which commands and hand-backs fail. The measure is that thread's CPU time.

Control: there are 10 VMs.
"""

import os
from pathlib import Path

from scenarios import discovered
from rig.namespaces import CONTROL, main, sh, until

COUNT = 10 if CONTROL else 400


def case(rig):
    host = rig.host()
    found = discovered.enable(rig, host)
    host.start().ask("agent", "leave")
    sh("mount", "--make-private", "-t", "tmpfs", "found", found)
    rig.mounts.append(found)
    for vm in range(COUNT):
        (found / str(vm)).touch()
        steps = ["link add eth0 type bridge"]
        steps += [f"address add 10.{vm >> 8}.{vm & 255}.{last}/32 dev eth0" for last in range(16)]
        sh("unshare", f"--net={found}/{vm}", "ip", "-batch", "-", input="\n".join(steps) + "\n")
    worker = host.status()["worker_pid"]

    def seconds_used():
        fields = Path(f"/proc/{worker}/task/{worker}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    came = []
    for words, left in (["--undo"], COUNT), ([], 0):
        before = seconds_used()
        host.ask("agent", "leave", *words, check=False)
        until(lambda: host.ask("status", check=False).returncode == 0, 60, "the agent")
        assert len(host.vms()) == left
        if host.status()["worker_pid"] != worker:
            return print("came: the supervisor replaced the worker")
        came.append(round(seconds_used() - before, 2))
    print(f"expected: under 2 s each\ncame:     {came}")
    return max(came) < 2


main(case)
