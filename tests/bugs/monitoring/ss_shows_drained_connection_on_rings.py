#!/usr/bin/python3
# Status: fixed
"""After `agent drain`, `ss` gives the path `shm` for the end of an idle client, while `status` has no connection on rings.
It does so too after `agent tcp`, and after the peer has departed or been removed.

Control: the client makes a request after the drain.
"""

from scenarios import idle
from rig.namespaces import CONTROL, main, until


def case(rig):
    host, client = idle.start(rig)
    host.ask("agent", "drain")
    if CONTROL:
        client.tell()
        client.said("idle again", 10, "the request")
    until(lambda: idle.clients_end(host)["path"] == "tcp", 3)
    came = host.status()["totals"]["shm_connections"], idle.clients_end(host)["path"]
    print(f"expected: no connection on rings and the path TCP, (0, 'tcp')\ncame:     {came}")
    return came == (0, "tcp")


main(case)
