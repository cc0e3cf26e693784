#!/usr/bin/python3
# Status: fixed
"""A client makes 300 requests on each connection, which takes some milliseconds, and then opens the next.
`assess` says that about 10% of the bytes would use rings. Under Nearwire the same load has about 98% on
rings.

Control: one connection is kept.
"""

import json
import time

from rig.namespaces import CONTROL, ECHO, NEARWIRE, main, sh, until


CLIENT = """
import socket, sys
while True:
    with socket.create_connection((sys.argv[1], 7000)) as peer:
        for _ in range(int(sys.argv[2])):
            peer.send(b"x" * 1000), peer.recv(1000)
"""


def share_on_rings(host):
    before = host.status()["totals"]
    time.sleep(1)
    after = host.status()["totals"]
    ring, tcp = (after[name] - before[name] for name in ("shm_bytes", "tcp_bytes"))
    return ring / max(ring + tcp, 1)


def case(rig):
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")

    def load(command):
        server = db.python(command, ECHO)
        server.said("listening", 10, "the server")
        return web.python(command, CLIENT, db.address, 10**9 if CONTROL else 300), server

    programs = load(None)
    time.sleep(0.5)
    report = json.loads(
        sh(NEARWIRE, "assess", "--json", "--seconds", 3, "--netns", web.netns, db.netns).stdout
    )
    estimate = report["classes"]["rings"]["byte_share"]
    for program in programs:
        program.kill()
    host = rig.host().start()
    web.add(host), db.add(host)
    load(NEARWIRE)
    # These connections are too short for an agent that a busy machine holds up.
    real = until(lambda: (share := share_on_rings(host)) > 0.75 and share, 120, "a second with most bytes on rings")
    print("expected: the estimate is within 30 points of the real share")
    print(f"came:     estimate {estimate:.1%}, real {real:.1%}")
    return abs(estimate - real) < 0.3


main(case)
