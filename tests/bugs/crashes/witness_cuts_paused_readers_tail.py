#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""Two servers, each its VM's --pid, write and exit cleanly while their agent is frozen and their reader hears only resets. One
leaves 200 kB to deliver, and the other only its FIN. Both VMs drop pings, and the reader is outside Nearwire. The host
must send no reset for either. This has never been seen to go wrong.

`control`: the agent is not frozen.
"""

import signal
import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh

READ = """def read(k):
    count = 0
    while data := S[k].recv(65536): count += len(data)
    return count
"""


def case():
    one = Host(1, peers=())
    sh(f"ip -n {one.ns} address add 10.0.0.254/24 dev hub0")
    reader, sizes = Vm("reader", one, "10.0.0.1"), {"10.0.0.2": 200_000, "10.0.0.3": 0}
    reader(READ)
    servers = [Vm(f"server{size}", one, address) for address, size in sizes.items()]
    for server, address in zip(servers, sizes):
        server.process = server.program
        server.add()
        server.sh("nft 'table ip f { chain i { type filter hook input priority 0; ip protocol icmp drop; }; }'")
        server("S.update(l=socket.create_server(('', 7000)))")
        reader(f"S['{address}'] = socket.create_connection(('{address}', 7000))\nbackground('{address}', lambda: read('{address}'))")
    if not CONTROL:
        one.signal(signal.SIGSTOP)
    reader.sh("nft 'table ip f { chain i { type filter hook input priority 0; tcp flags & rst == 0 drop; }; }'")
    for server, size in zip(servers, sizes.values()):
        server(f"c = S['l'].accept()[0]; c.setsockopt(1, 32, 1 << 20); c.sendall(bytes({size})); c.close()\n")
        server.program.stdin.close()
        need(server.program.wait() == 0, "a server failed")
    time.sleep(1.6)
    reader.sh("nft delete table ip f")
    got = {address: (reader(f"outcome('{address}', 15)") or [None])[0] for address in sizes}
    print(f"expected: {sizes}\ncame:     {got}")
    return got == sizes


run(case)
