"""A client that routes by source address, and whose first link leads to a gateway that masquerades."""

from rig.hosts import Host, Vm, sh


def dial_from_second_link():
    """Returns the host and the client, whose connection is S['c']."""
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1"), Vm("server", one, "10.9.0.2")
    gateway = Vm("gateway", one, "10.0.0.254", "10.9.0.254")
    router = Vm("router", one, "10.1.0.254", "10.9.0.253")
    sh(f"ip -n {one.ns} link add second type veth peer name eth1 netns {client.ns}")
    sh(f"ip -n {one.ns} link set second master hub0 up")
    for words in (
        "link set eth1 up",
        "addr add 10.1.0.1/24 dev eth1",
        "route add default via 10.0.0.254",
        "route add default via 10.1.0.254 table 2",
        "rule add from 10.1.0.1 table 2",
    ):
        client.sh(f"ip {words}")
    for each in gateway, router:
        each.sh("sysctl -w net.ipv4.ip_forward=1")
    gateway.sh("ip route add 10.1.0.0/24 via 10.9.0.253")
    gateway.sh("nft 'table ip nat { chain out { type nat hook postrouting priority 100; masquerade; }; }'")
    server.sh("ip route add 10.1.0.0/24 via 10.9.0.253")
    client.add(), server.add()
    server("serve()")
    client("S.update(c=socket.create_connection(('10.9.0.2', 7000), 5, ('10.1.0.1', 0)))")
    return one, client
