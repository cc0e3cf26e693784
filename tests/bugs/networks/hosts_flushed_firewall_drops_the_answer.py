#!/usr/bin/python3
# Status: fixed
"""The host's firewall loses its table while a connection between two of its VMs is on rings, once before a reload of the agent
and once after. It then drops the part of an answer that spills over TCP. While the table stays, no probes may be added.

`control` leaves the table alone.
"""

import json
import sys
import time
from pathlib import Path

import scenarios
from rig.hosts import CONTROL, Host, Vm, need, run, sh
from scenarios.walls import ANSWER, table_for

FLUSH = "from scenarios.walls import flush_table; flush_table()"
SERVER = f"""
def answer():
    c = socket.create_server(('', 7000)).accept()[0]
    while d := c.recv(1): c.sendall(bytes({ANSWER}) if d == b'?' else d)
background('s', answer)
"""
SEGMENTS_SENT = "int.from_bytes(S['c'].getsockopt(6, socket.TCP_INFO, 140)[136:], 'little')"


def case():
    one = Host(1, peers=())
    sh(f"ip -n {one.ns} link set hub0 type bridge nf_call_iptables 1")
    sh(f"ip netns exec {one.ns} nft '{table_for('forward')}'")
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server(SERVER), time.sleep(0.3)
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    for key in "first", "second":
        client("talk('c', 500)"), time.sleep(1 if key == "first" else 7), client("talk('c', 500)")
        need(json.loads(one.nw("status --json"))["totals"]["shm_connections"], "no rings")
        before = client(SEGMENTS_SENT)
        time.sleep(2)
        probes = client(SEGMENTS_SENT) - before
        if not CONTROL:
            path = Path(scenarios.__path__[0]).parent
            sh(f"PYTHONPATH={path} ip netns exec {one.ns} {sys.executable} -c '{FLUSH}'")
        client(f"S['c'].send(b'?'); time.sleep(0.1); background('{key}', lambda: len(S['c'].recv({ANSWER}, socket.MSG_WAITALL)))\n")
        came = client(f"outcome('{key}', 3)")
        print(f"expected: {ANSWER}, after one probe at most; came: {came and came[0]}, after {probes}")
        if not came or came[0] != ANSWER or probes > 1:
            return False
        one.nw("agent reload")
    return True


run(case)
