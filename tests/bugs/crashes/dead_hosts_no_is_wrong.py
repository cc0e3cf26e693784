#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A VM crashes, and its host wrongly denies a connection, so a client with the default tenant gets no error. One waits to be
accepted. One's listener has TCP_DEFER_ACCEPT. One's VM loses its namespace while the agent is away, as another VM dies.
One's VM is started again on another host and dies there too, while the client is departed.

`control`: the client has the servers' tenant.
"""

import time

from rig.hosts import CONTROL, OWN, Host, Vm, in_time, now, run, sh, told


def connected(client, number, then=""):
    """A server on a host of its own, whose program is its VM's process."""
    server = Vm(f"server{number}", Host(number), f"10.0.0.{number}")
    server.process = server.program
    server.add("--tenant t")
    server("l = socket.create_server(('', 7000))\n")
    if then == "defer":
        server("l.setsockopt(6, socket.TCP_DEFER_ACCEPT, 30)")
    client(f"S[{number}] = socket.create_connection(('10.0.0.{number}', 7000)); block({number})\n")
    if then == "accept":
        server("c = l.accept()[0]\n")
    time.sleep(1)
    return server


def case():
    one = Host(1)
    client = Vm("client", one, "10.0.0.1").add("--tenant t" if CONTROL else OWN)
    since = {2: connected(client, 2).crash(), 3: connected(client, 3, "defer").crash()}

    server = connected(client, 4, "accept")
    other = Vm("other", server.host, "10.0.0.9").add("--tenant t")
    server.host.stop(), server.crash(), server.forget_sockets(), other.crash()
    sh(f"ip -n {server.host.ns} link del {server.link}; ip netns del {server.ns}")
    server.host.start()
    since[4] = now()

    server, next_host = connected(client, 5, "accept"), Host(6)
    client("outcome(4, 3)")
    one.nw("vm depart client"), server.crash(), time.sleep(0.5)
    again = Vm("again", next_host, "10.0.0.5").add("--tenant t")
    time.sleep(1), again.crash(), time.sleep(0.5), one.nw("vm arrive client")
    since[5] = now()

    ends = [(client(f"outcome({number}, 3)"), time_of) for number, time_of in since.items()]
    print("expected: ECONNRESET within 2 s four times; came:", *(told(*end) + ";" for end in ends))
    return all(in_time(*end) for end in ends)


run(case)
