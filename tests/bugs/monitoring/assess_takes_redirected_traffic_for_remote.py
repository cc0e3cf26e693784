#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""The server's own firewall redirects its port, as a sidecar's does. `assess` says that the client's half of the
traffic leaves the host.

Control: the client dials the real port.
"""

import json

from rig.namespaces import ASK, CONTROL, ECHO, NEARWIRE, main, sh

REDIRECT = "table ip nat { chain in { type nat hook prerouting priority -100; tcp dport 81 redirect to 7000; }; }"


def case(rig):
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    sh("nsenter", f"--net={db.netns}", "nft", REDIRECT)
    db.python(None, ECHO).said("listening", 10, "the server")
    web.python(None, ASK if CONTROL else ASK.replace("7000", "81"), db.address).said("connected", 10, "the client")
    report = json.loads(sh(NEARWIRE, "assess", "--json", "--seconds", 2, "--netns", web.netns, db.netns).stdout)
    came = {name: figures["bytes"] for name, figures in report["classes"].items()}
    print(f"expected: bytes for rings, and none that are remote\ncame:     {came}")
    return came["rings"] > 0 and came["remote"] == 0


main(case)
