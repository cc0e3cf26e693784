#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""`agent tcp` with 4,000 long names makes a request that is too long, and says after 5 s that no agent answers.

Control: 5,000 short ones, which the agent itself refuses.
"""

from rig.namespaces import CONTROL, main


def case(rig):
    names = range(5000) if CONTROL else [f"shop/checkout-service-{number}" for number in range(4000)]
    said = rig.host().start().ask("agent", "tcp", "--vm", *names, check=False)
    print(f"expected: a refusal that names a limit\ncame:     {said.stderr}", end="")
    return said.returncode == 1 and "no agent" not in said.stderr


main(case)
