#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""The agent cannot start, here for a misspelt setting. Each start of a service with the drop-in then takes
10 s longer, and a service whose TimeoutStartSec is under that fails, though it is promised to start even if
the registration fails.

`control` lets the agent start.
"""

import time

from rig.box import CONTROL, Systemd, main


def case(host):
    machine = Systemd(host)
    (machine.root / "etc/nearwire/agent.toml").write_text(
        'budget = "64MiB"\n' if CONTROL else 'budgte = "64MiB"\n'
    )
    machine.add_service("web", "[Service]\nTimeoutStartSec=5\nExecStart=/usr/bin/sleep 100\n", drop_in=True)
    began = time.monotonic()
    done = machine.shell("systemctl start web", check=False)
    state = machine.shell("systemctl is-active web", check=False).stdout.strip()
    print(
        f"expected: active\ncame:     {state} after {time.monotonic() - began:.1f} s. {done.stderr.strip()}"
    )
    return state == "active"


main(case)
