#!/usr/bin/python3
# Status: fixed
"""A server's link-local address of IPv6 is deleted. What its client writes over a second later must not reach it."""

import time

from rig.commands import run as command
from rig.lab import in_vm
from rig.pair import End, run, warm_onto_rings


def main():
    for number in 0, 1:
        command(*in_vm(f"vm{number}", plain=True), *f"ip address add fe80::1{number}/64 dev eth0 nodad".split())
    client, server = End("vm0"), End("vm1")
    server("l = socket.create_server(('::', 7000), family=socket.AF_INET6)\n0")
    client("c = socket.create_connection(('fe80::11%eth0', 7000))\n0"), server("c = l.accept()[0]\n0")
    warm_onto_rings(client, server)
    time.sleep(1)  # The probes that follow the set-up must not find the block.
    command(*in_vm("vm1", plain=True), *"ip address del fe80::11/64 dev eth0".split())
    time.sleep(2)
    client("c.send(b'?')")
    print("the server reads", came := server("c.recv(1, socket.MSG_DONTWAIT)"))
    return came != "EAGAIN"


run(main, options=("--set", "probe_seconds=0"))
