#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""A hook inside a VM's namespace runs `vm add web --netns /proc/self/ns/net`. It succeeds, and `vm list`
shows the VM's addresses. But the agent has registered the HOST's namespace under that name and tenant, so
the VM never gets rings or crash errors, and the host's own programs are served as that VM.

Control: the path is /run/netns/NAME.
"""

from rig.namespaces import CONTROL, NEARWIRE, main, sh, until


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    db.add(host)
    done = sh(
        "nsenter",
        f"--net={web.netns}",
        NEARWIRE,
        "vm",
        "add",
        "web",
        "--state-dir",
        host.state,
        "--netns",
        web.netns if CONTROL else "/proc/self/ns/net",
        check=False,
    )
    if done.returncode != 0:
        print("refused, which is safe:", done.stderr)
        return True
    rig.talk(web, db)
    on_rings = until(lambda: host.ring_bytes_in(0.2) > 0, 5)
    in_host = "@nearwire" in sh("nsenter", f"--net={host.netns}", "cat", "/proc/net/unix").stdout
    print("expected: rings, and no listener in the host's namespace")
    print(f"came:     rings: {on_rings}, listener in the host's namespace: {in_host}")
    return on_rings and not in_host


main(case)
