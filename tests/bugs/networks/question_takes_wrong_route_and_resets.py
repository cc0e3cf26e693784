#!/usr/bin/python3
# Status: fixed
"""A VM has two links, and routes by source address, as a cloud's images do for a second interface. Its first
link leads to a gateway that masquerades. It has an idle connection from its second address. A migration is
begun and called off. The agent's keepalive ignores the source's routes and leaves by the first link, so the
peer sees a stranger, and its answer resets the healthy connection.

`control`: no migration is begun.
"""

import time

from rig.hosts import CONTROL, need, run
from scenarios.two_links import dial_from_second_link


def case():
    one, client = dial_from_second_link()
    need(client("talk('c', 50, on_rings=True)") == "ok", "the connection does not work")
    time.sleep(1)
    if not CONTROL:
        one.nw("vm depart client"), one.nw("vm arrive client")
    time.sleep(2)
    said = client("talk('c')")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
