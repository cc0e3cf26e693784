#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
"""A server, which is its VM's --pid, is killed in the middle of a download. Its kernel goes on delivering, so
the client is heard from after the death. After 1.5 s the VM is replaced by one whose firewall drops segments
of unknown connections, as most do. That answers the pings, and the client's connection is only challenged.
It stays silent, is never reset, and the reader waits for ever.

`control`: the new VM has no firewall.
"""

import time

from rig.hosts import CONTROL, Host, Vm, run, sh, told

FIREWALL = "type filter hook input priority 0; ct state established accept; tcp flags != syn drop;"
READER = """
def slow():
    while S['c'].recv(16384): time.sleep(0.05)
    return 'EOF'
background('c', slow)
"""


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2")
    successor = Vm("server", one)
    if not CONTROL:
        successor.sh(f"nft 'table ip guard {{ chain in {{ {FIREWALL} }}; }}'")
    server.process = server.program
    server.add()
    server("S.update(l=socket.create_server(('', 7000)))")
    client("S.update(c=socket.create_connection(('10.0.0.2', 7000)))")
    client(READER)
    server("c = S['l'].accept()[0]; background('c', lambda: c.sendall(bytes(20000000)))\n")
    time.sleep(0.5)
    server.program.kill()
    killed = time.monotonic()
    time.sleep(1.5)
    # The successor answers before the old link goes, so the address is never vacant on a busy machine.
    successor.gain("10.0.0.2")
    successor.sh(f"ip link set eth0 address {successor.mac}")
    sh(f"ip -n {one.ns} link del {server.link}")
    successor.add()
    end = client("outcome('c', 25)")
    print("expected: ECONNRESET; came:", told(end, killed))
    return bool(end) and end[0] == "ECONNRESET"


run(case)
