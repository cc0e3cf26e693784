#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""agent.toml is a link whose target has gone. A reload succeeds, and drops every setting.

`control` keeps the target.
"""

from pathlib import Path

from rig.box import CONTROL, NEARWIRE, main, run


def case(host):
    target = host.folder / "managed.toml"
    target.write_text('[tcp]\nvms = ["db"]\n')
    Path("/etc/nearwire/agent.toml").symlink_to(target)
    host.start_agent()
    if not CONTROL:
        target.unlink()
    reload = run(NEARWIRE, "agent", "reload", check=False)
    kept = host.ask("status")["hosts"][0]["tcp_vms"]
    print(f"expected: ['db'] stays on TCP\ncame:     {kept}, and the reload gave {reload.returncode}")
    return kept == ["db"]


main(case)
