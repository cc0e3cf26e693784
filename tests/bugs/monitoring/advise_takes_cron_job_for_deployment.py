#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""docs/traffic.md: "A pod stays where it is unless it belongs to a Deployment or a StatefulSet". A CronJob's pod has the
minute of its start in its name, which passes for a Deployment's hash unless it has a 0, 1 or 3.

`control` takes a minute that has one.
"""

import json
import sys
import tempfile

from rig.commands import nw
from rig.verdict import CONTROL, judge

JOB = f"shop/report-{29992450 if CONTROL else 29992455}-x7k2p"


def case():
    traffic = {
        "hosts": [{"name": name, "cores": 8, "memory_bytes": 1 << 34} for name in ("one", "two")],
        "vms": [{"name": JOB, "host": "one"}, {"name": "shop/db", "host": "two"}],
        "flows": [{"client": JOB, "server": "shop/db", "messages_per_second": 50000}],
    }
    with tempfile.NamedTemporaryFile("w") as file:
        print(json.dumps(traffic), file=file, flush=True)
        moves = json.loads(nw("advise", "--from", file.name, "--json"))["moves"]
        is_patched = "kind: Deployment" in nw("advise", "--from", file.name, "--kubernetes")
    print(f"expected: no move, and no patch of a Deployment\ncame:     {moves}, {is_patched}")
    return bool(moves) or is_patched


sys.exit(judge(case))
