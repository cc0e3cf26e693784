#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A VM's process ends in a download, and its kernel goes on delivering. The reader's agent is stopped, and a VM with
a firewall takes the address. The next agent takes the reader's socket for one of the new VM's, and its keepalives are
dropped. The reader waits for ever.

`control`: the new VM has no firewall.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, now, run, sh, told

WALL = """table inet wall { chain in { type filter hook input priority 0;
ct state new tcp flags & syn == 0 drop; ct state invalid drop; }; }"""
READ = """
def read():
    while S['c'].recv(65536): pass
    return 'EOF'
S['c'] = socket.create_connection(('10.0.0.2', 7000)); background('c', read)
"""
WRITE = """
c = l.accept()[0]; c.setsockopt(1, 32, 8 << 20); c.sendall(bytes(4 << 20)); c.close()
"""


def case():
    one, two = Host(1), Host(2)
    client, old = Vm("client", one, "10.0.0.1").add(), Vm("old", two, "10.0.0.2").add()
    new = Vm("new", two, mac=old.mac)
    if not CONTROL:
        new.sh(f"nft '{WALL}'")
    old.sh("tc qdisc add dev eth0 root tbf rate 1mbit burst 4kb limit 16kb")
    old("l = socket.create_server(('', 7000))\n"), client(READ), old(WRITE)
    old.process.kill()
    time.sleep(1)
    one.stop()
    time.sleep(0.5)
    need(client("outcome('c', 0)") is None, "the download has ended")
    sh(f"ip -n {two.ns} link del {old.link}")
    new.gain("10.0.0.2")
    new.sh("ip link set eth0 address " + new.mac)
    new.add()
    time.sleep(0.3)
    one.start()
    back = now()
    end = client("outcome('c', 8)")
    print("expected: ECONNRESET; came:", told(end, back))
    return in_time(end, back + 1)  # it must first learn of the new VM


run(case)
