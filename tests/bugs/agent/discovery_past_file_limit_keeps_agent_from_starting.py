#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""Discovery finds more namespaces than the agent's hard limit on open files allows. The agent fails to start, although
it could serve some.

Control: there are five.
"""

from scenarios import discovered
from rig.namespaces import CONTROL, main, sh, until


def case(rig):
    host = rig.host()
    host.launcher = ["prlimit", "--nofile=256"]
    found = discovered.enable(rig, host)
    sh("mount", "--make-private", "-t", "tmpfs", "found", found)
    rig.mounts.append(found)
    for vm in range(5 if CONTROL else 80):
        (found / str(vm)).touch()
        sh("unshare", f"--net={found}/{vm}", "true")
    host.launch()
    until(lambda: host.events("agent_ready", "agent_failed"), 60, "the agent")
    count = 0 if host.events("agent_failed") else len(host.vms())
    print(f"expected: at least 5 VMs\ncame:     {count} {host.events('agent_failed')[:1]}")
    return count >= 5


main(case)
