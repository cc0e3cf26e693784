#!/usr/bin/python3
# Status: fixed
"""A client's firewall loses its table while a connection is on rings. It then drops the part of an answer that spills
over TCP, until the agent's next probe. On plain TCP the request would have come first.

`control` leaves the table alone.
"""

from rig.pair import CONTROL, End, run, warm_onto_rings
from scenarios.walls import ANSWER, ask, before_agent_hears, dial, wall_in_vm
from scenarios.walls import flush_table  # noqa: F401 (for the lines that are run)


def main():
    client, server = End("vm0"), End("vm1")
    wall_in_vm("vm0")
    dial(client, server, "vm1")
    for _ in range(2):  # A probe may come just in time for one.
        with before_agent_hears():
            CONTROL or client("flush_table()")
            ask(client, server)
        print("the answer was", came := client("answer(3)"))
        if came != ANSWER:
            return True
        warm_onto_rings(client, server)
    return False


run(main)
