#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""`tcp.vms = ["db, cache"]` is accepted as one name, so neither VM stays on TCP. `tcp.ports = ["80:8080"]`, as a user
of Docker writes a published port, is accepted as 8,001 ports.

Control: the same settings as the manual writes them, which must be accepted.
"""

import subprocess
from pathlib import Path

from rig.namespaces import CONTROL, NEARWIRE, main

MISTAKES = [("vms", "db, cache"), ("vms", "db "), ("vms", "shop/*"), ("ports", "80:8080")]
AS_DOCUMENTED = [("vms", "db"), ("vms", "shop/cart"), ("ports", "8000-8099")]


def is_judged_rightly(key, value):
    config = Path("agent.toml")
    config.write_text(f'[tcp]\n{key} = ["{value}"]\n')
    check = subprocess.run([NEARWIRE, "agent", "--check", "--config", config], capture_output=True, text=True)
    print(f"tcp.{key} = [{value!r}] gave status {check.returncode}: {check.stderr.strip()}")
    if CONTROL:
        return check.returncode == 0
    return check.returncode != 0 and f":2: tcp.{key}: '{value}'" in check.stderr


def case(_):
    return all([is_judged_rightly(*setting) for setting in (AS_DOCUMENTED if CONTROL else MISTAKES)])


main(case)
