#!/usr/bin/python3
"""`agent tcp` with every port makes a request that is too long, and says after 5 s that no agent answers.

Control: 5,000 ports, which the agent itself refuses.
"""

from rig import CONTROL, main


def case(rig):
    said = rig.host().start().ask("agent", "tcp", "--port", "1-5000" if CONTROL else "1-65535", check=False)
    print(f"expected: a refusal that names a limit\ncame:     {said.stderr}", end="")
    return said.returncode == 1 and "no agent" not in said.stderr


main(case)
