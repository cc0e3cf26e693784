#!/usr/bin/python3
# Status: fixed
"""A firewall that redirects a port is stopped, and started again a second later. An idle connection on rings must send no
packet meanwhile, which would draw a reset.
"""

import time

from rig.commands import nw, run as command
from rig.lab import in_vm
from rig.pair import End, run, warm_onto_rings

REDIRECT = "table ip ports { chain in { type nat hook prerouting priority -100; tcp dport 80 redirect to 7000; }; }"
SEGMENTS_SENT = "int.from_bytes(c.getsockopt(6, socket.TCP_INFO, 140)[136:], 'little')"


def main():
    command(*in_vm("vm1", plain=True), "nft", REDIRECT)
    client, server = End("vm0"), End("vm1")
    server("l = socket.create_server(('', 7000))\n0")
    client(f"c = socket.create_connection(({nw('lab', 'addr', 'vm1')!r}, 80))\n0"), server("c = l.accept()[0]\n0")
    warm_onto_rings(client, server)
    time.sleep(4)
    before = client(SEGMENTS_SENT)
    for rules in "flush ruleset", REDIRECT:
        command(*in_vm("vm1", plain=True), "nft", rules)
        time.sleep(1)
    packets, sent = client(SEGMENTS_SENT) - before, client("c.send(b'?')")
    print(f"expected no packet and a write of 1 byte; came: {packets} and {sent}")
    if packets or sent != 1:
        return True
    server("c.recv(1)")
    warm_onto_rings(client, server)
    return False


run(main, options=("--set", "probe_seconds=0"))
