#!/usr/bin/python3
""""The totals survive migrations and the agent's restarts." But an orderly `agent reload` or restart loses
all that went over TCP since the last look (up to 10 s, or 35 s for a VM that had been idle), and until the
next worker's first look. REMOTE, LOCAL TCP and UNSEEN never get those bytes, though the connections are
still open, so SHARE is too high.

Control: no reload.
"""

import time

from rig import CONTROL, main


SINK = """
import socket
listener = socket.create_server(("", 7002))
print("listening", flush=True)
peer = listener.accept()[0]
while peer.recv(1 << 16): pass
"""
SEND = """
import socket, sys
peer = socket.create_connection((sys.argv[1], 7002))
peer.sendall(bytes(50_000_000))
print("sent", flush=True)
input()
"""


def case(rig):
    host = rig.host().start()
    web, far = rig.vm("web", "10.77.0.11"), rig.vm("far", "10.77.0.12")
    web.add(host)
    far.python(None, SINK).said("listening", 10, "the sink")
    time.sleep(2)
    web.python(None, SEND, far.address).said("sent", 20, "the bytes")
    time.sleep(0.5)
    if not CONTROL:
        host.ask("agent", "reload")
    host.status(), time.sleep(2)
    totals = host.status()["totals"]
    counted = totals["remote_tcp_bytes"] + totals["unseen_tcp_bytes"]
    print("expected: about 50000000 bytes as REMOTE")
    print(f"came:     {counted} as REMOTE or UNSEEN")
    return counted > 45_000_000


main(case)
