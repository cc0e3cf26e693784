#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
# Needs: quiet
"""A server has accepted a Fast Open connection, whose client crashes before its last ACK gets through. The socket is
still in SYN_RECV, where the agent does not look, so the server's read waits for a minute.

`control`: the ACK gets through.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told

NO_ACK = "table ip lose { chain out { type filter hook output priority 0; tcp flags & syn == 0 drop; }; }"


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    for vm in client, server:
        vm.sh("sysctl -w net.ipv4.tcp_fastopen=0x607")  # on for every listener, and with no cookie
    if not CONTROL:
        client.sh(f"nft '{NO_ACK}'")
    server("S.update(l=socket.create_server(('', 7000)))")
    client("S['c'] = socket.socket(); S['c'].sendto(b'x', socket.MSG_FASTOPEN, ('10.0.0.2', 7000))\n")
    server("S['l'].settimeout(5); S['c'] = S['l'].accept()[0]; S['c'].recv(1); block('c')\n")
    need(CONTROL or "SYN-RECV" in server.sh("ss -tan"), "the handshake has ended")
    time.sleep(0.3)
    crashed = client.crash()
    end = server("outcome('c', 5)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
