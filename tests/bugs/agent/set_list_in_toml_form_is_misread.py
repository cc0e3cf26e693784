#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""`--set 'tcp.vms=["db"]'`, the value as the manual and agent.toml write it, is accepted with no warning,
and keeps a VM named ["db"] on TCP. So db, which must never use shared memory, does. Likewise `--set
'discovery.tenant="a"'` keeps the quotes.

Control: `--set tcp.vms=db`.
"""

from rig.namespaces import CONTROL, NEARWIRE, main, until


def case(rig):
    host = rig.host()
    host.agent = rig.start(
        "nsenter",
        f"--net={host.netns}",
        NEARWIRE,
        "agent",
        "--state-dir",
        host.state,
        "--config",
        host.config,
        "--set",
        "tcp.vms=db" if CONTROL else 'tcp.vms=["db"]',
    )
    if not until(lambda: host.ask("status", check=False).returncode == 0, 5):
        print("refused:", host.agent.lines)
        return any("tcp.vms" in line for line in host.agent.lines)
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    rig.talk(web, db)
    on_rings = host.ring_bytes_in(2)
    print("expected: rings carry 0 bytes")
    print(f"came:     rings carry {on_rings} bytes, and tcp_vms is {host.status()['tcp_vms']}")
    return on_rings == 0


main(case)
