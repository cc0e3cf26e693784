#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""An agent listens at names. While they cannot be looked up and the metrics' address has gone, it is restarted. It does
not come back, so nothing on its host is paired or reported.

`control`: the names and the address stay.
"""

from pathlib import Path

from rig.hosts import CONTROL, Host, run, sh


def case():
    Path("/run/hosts").write_text("192.0.2.1 inner.test\n10.9.9.9 outer.test\n")
    Path("/run/nsswitch.conf").write_text("hosts: files\n")
    sh("mount --bind /run/hosts /etc/hosts && mount --bind /run/nsswitch.conf /etc/nsswitch.conf")
    settings = ["fleet.listen=inner.test:7946", "fleet.key_file=/run/fleet.key", "metrics.listen=outer.test:9740"]
    one = Host(1, peers=(), settings=settings, start=False)
    sh(f"ip -n {one.ns} address add 10.9.9.9/32 dev lo")
    one.start(), one.stop()
    if not CONTROL:
        Path("/run/hosts").write_text("")
        sh(f"ip -n {one.ns} address delete 10.9.9.9/32 dev lo")
    try:
        one.start()
    except RuntimeError:
        print(sh("tail -n 2 /run/agents.log"))
        return False
    return "192.0.2.1:7946" in sh(f"ip netns exec {one.ns} ss -uln")


run(case)
