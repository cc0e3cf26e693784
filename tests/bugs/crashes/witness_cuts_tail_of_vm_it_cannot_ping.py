#!/usr/bin/python3
# Status: fixed
# Ringless: Its reader is outside Nearwire.
"""A server, which is its VM's --pid, exits cleanly with 200 kB left for a reader outside Nearwire that has stalled. The VM has a
macvlan link, so its own host cannot ping it. The host takes it for crashed, and its reset cuts the stream.

`control`: the reader has not stalled.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh

SIZE = 200_000
READ = """def read():
    count = 0
    while data := S['c'].recv(65536): count += len(data)
    return count
S['c'] = socket.socket(); S['c'].setsockopt(1, 8, 4096); S['c'].connect(('10.0.0.2', 7000))
"""


def case():
    one, two = Host(1, peers=()), Host(2, start=False)
    sh(f"ip -n {one.ns} address add 10.0.0.254/24 dev hub0")
    reader, server = Vm("reader", two, "10.0.0.1"), Vm("server", one)
    server.sh("ip link delete eth0")
    sh(f"ip -n {one.ns} link add eth0 link hub0 netns {server.ns} type macvlan mode bridge")
    server.sh("sysctl -q net.ipv6.conf.eth0.disable_ipv6=1"), server.sh("ip link set eth0 up"), server.gain("10.0.0.2")
    server.process = server.program
    server.add()
    server("S.update(l=socket.create_server(('', 7000)))"), reader(READ)
    server(f"c = S['l'].accept()[0]; c.setsockopt(1, 32, 1 << 20); c.sendall(bytes({SIZE}))\n")
    if CONTROL:
        reader("background('c', read)")
    time.sleep(7.5)  # the kernel's probes of the closed window are then over 6 s apart, and ARP is at rest
    server.program.stdin.close()
    need(server.program.wait() == 0, "the server failed")
    time.sleep(2.5)
    if not CONTROL:
        reader("background('c', read)")
    got = (reader("outcome('c', 30)") or [None])[0]
    print(f"expected: {SIZE} bytes; came: {got}")
    return got == SIZE


run(case)
