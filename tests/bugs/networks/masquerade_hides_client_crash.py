#!/usr/bin/python3
# Status: fixed
# Needs: quiet
"""Two VMs of one host and tenant talk through a published port (DNAT and masquerade), and the agent puts
the connection on rings. The client's VM crashes. The server's blocked reads never get an error, on rings or
on TCP.

`control`: the client dials the server's own address. It also needs nft.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, sh, told


def case():
    one = Host(1, peers=())
    sh(
        f"""ip netns exec {one.ns} sh -ec 'ip addr add 10.0.0.254/24 dev hub0; echo 1 > /proc/sys/net/ipv4/ip_forward
       echo 0 > /proc/sys/net/ipv4/conf/all/send_redirects; echo 0 > /proc/sys/net/ipv4/conf/hub0/send_redirects
       nft "add table ip nat; add chain ip nat in {{ type nat hook prerouting priority -100; }}; add chain ip nat out {{ type nat hook postrouting priority 100; }}"
       nft add rule ip nat in ip daddr 10.0.0.254 tcp dport 7000 dnat to 10.0.0.2
       nft add rule ip nat out ct status dnat masquerade'"""
    )
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("S.update(l=socket.create_server(('', 7000)))")
    target = "10.0.0.2" if CONTROL else "10.0.0.254"  # the published port
    for name, rounds in (("quiet", 1), ("busy", 3000)):
        server(
            f"def answer():\n    c = S['{name}'] = S['l'].accept()[0]\n    for _ in range({rounds}): c.sendall(c.recv(1))\n    return c.recv(1) and 'data' or 'EOF'\n"
        )
        server(f"background('{name}', answer)")
        need(client(f"dial('{name}', '{target}', {max(rounds - 30, 1)})") == "ok", "no connection")
    for _ in range(30):  # the busy one's last rounds, which wait for its rings
        need(client("talk('busy')") == "ok", "no answer")
        one.ring_bytes() or time.sleep(0.2)
    time.sleep(1)
    print(one.nw("ss server"))
    crashed = client.crash()
    ends = {name: server(f"outcome('{name}', 6)") for name in ("quiet", "busy")}
    for name, end in ends.items():
        print(
            f"{name} connection: expected ECONNRESET within 2 s of the client's crash; came:",
            told(end, crashed),
        )
    return all(in_time(end, crashed) for end in ends.values())


run(case)
