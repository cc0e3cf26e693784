#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""Two programs under Nearwire make short connections. For one that closes as it is listed, `ss` says that its process is
not under Nearwire.

Control: the connections stay open.
"""

import json

from rig.namespaces import CONTROL, ECHO, NEARWIRE, main, until

BRIEF = """
import socket, sys, time
kept = []
while len(kept) < 20:
    peer = socket.create_connection((sys.argv[1], 7000))
    peer.send(b"x"), peer.recv(1), time.sleep(0.005)
    kept.append(peer) if sys.argv[2] == "True" else peer.close()
time.sleep(600)
"""


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    db.python(NEARWIRE, ECHO).said("listening", 10, "the server")
    web.python(NEARWIRE, BRIEF, db.address, CONTROL)
    until(lambda: host.status()["processes"] == 2, 20, "both programs to meet the agent")
    reasons = [each["reason_code"] for _ in range(200) for each in json.loads(host.ask("ss", "--json").stdout)]
    assert reasons
    wrong = reasons.count("not_under_nearwire")
    print(f"expected: no connection is blamed on a missing library\ncame:     {wrong} of {len(reasons)}")
    return wrong == 0


main(case)
