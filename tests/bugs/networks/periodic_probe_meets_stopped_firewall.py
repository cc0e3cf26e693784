#!/usr/bin/python3
# Status: open
# Fault: If a firewall that translates ports stays stopped for over 2 s, the agent's periodic probe can reset an idle connection that TCP would keep.
# Harm: reset
# Rank: 45
# Why: Without its probes, a stateful firewall would forget a connection on rings.
"""A firewall that redirects a port is stopped until an idle connection on rings has had its periodic probe.

In `control` its rules are replaced in one transaction.
"""

from rig.commands import nw, run as command, until
from rig.lab import in_vm
from rig.pair import CONTROL, End, run, warm_onto_rings

REDIRECT = "table ip ports { chain in { type nat hook prerouting priority -100; tcp dport 80 redirect to 7000; }; }"
SEGMENTS_SENT = "int.from_bytes(c.getsockopt(6, socket.TCP_INFO, 140)[136:], 'little')"


def load(rules):
    command(*in_vm("vm1", plain=True), "nft", f"flush ruleset; {rules}")


def main():
    load(REDIRECT)
    client, server = End("vm0"), End("vm1")
    server("l = socket.create_server(('', 7000))\n0")
    client(f"c = socket.create_connection(({nw('lab', 'addr', 'vm1')!r}, 80))\n0"), server("c = l.accept()[0]\n0")
    warm_onto_rings(client, server)
    load(REDIRECT * CONTROL)
    before = client(SEGMENTS_SENT)
    until(lambda: client(SEGMENTS_SENT) > before, 20)
    load(REDIRECT)
    print("expected: 1\ncame:    ", sent := client("c.send(b'?')"))
    return sent != 1


run(main, options=("--set", "probe_seconds=3"))
