#!/usr/bin/python3
# Status: fixed
# Ringless: `assess` watches plain TCP, with no agent.
"""A client makes 25 requests on each connection, as a web page does with its database. Such connections end before
rings have paid, and so get none. `assess` must not say that they would. Nor does one get rings that has both its ends
in one process.

`control` keeps one connection to the other VM, which would use rings.
"""

import json

from rig.namespaces import CONTROL, ECHO, NEARWIRE, main, sh

PAGES = """
import socket, sys, time
listener = socket.create_server(("127.0.0.1", 0))
own, other = socket.create_connection(listener.getsockname()), listener.accept()[0]
print("going", flush=True)
while True:
    with socket.create_connection((sys.argv[1], 7000)) as peer:
        for _ in range(int(sys.argv[2])):
            peer.send(b"x"), peer.recv(1), own.send(b"x"), other.recv(1), time.sleep(0.0015)
"""


def case(rig):
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    db.python(None, ECHO).said("listening", 60, "the server")
    web.python(None, PAGES, db.address, 10**9 if CONTROL else 25).said("going", 60, "the client")
    report = json.loads(sh(NEARWIRE, "assess", "--json", "--seconds", 3, "--netns", web.netns, db.netns).stdout)
    came = {name: round(figures["byte_share"], 2) for name, figures in report["classes"].items()}
    print(f"expected: {'two thirds' if CONTROL else 'nothing'} for rings\ncame:     {came}")
    return came["host"] > 0 and abs(came["rings"] - (2 / 3 if CONTROL else 0)) < 0.05


main(case)
