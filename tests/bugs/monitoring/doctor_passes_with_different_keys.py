#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""Two hosts have different keys, so neither hears of the other's crashes. `doctor` says so, but exits with 0.

`control`: the keys are the same, and it must exit with 0.
"""

import json
import time

from rig.hosts import CONTROL, NW, Host, now, run, sh


def case():
    one = Host(1)
    if not CONTROL:
        sh("head -c 32 /dev/urandom > /run/fleet.key")
    Host(2)
    until = now() + 15
    while True:
        report = json.loads(sh(f"{NW} doctor --json --config /run/agent.toml --state-dir {one.state}", False))
        [fleet] = [each for each in report["checks"] if each["check"] == "fleet"]
        if (fleet["outcome"] == "ok") == CONTROL or now() > until:
            break
        time.sleep(0.2)
    print(f"expected: ok is {CONTROL}\ncame:     {report['ok']}, with {fleet}")
    return report["ok"] == CONTROL and (CONTROL or fleet["outcome"] == "failed")


run(case)
