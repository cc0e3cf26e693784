#!/usr/bin/python3
# Status: open
# Fault: If the network stops carrying a connection while its ring has unread bytes, a socket that `poll` has shown as readable gives `EAGAIN` or blocks until the network is back.
# Harm: delay
# Rank: 33
# Why: Recalled bytes travel by the network.
"""A server sees that a request has come. The client's link goes down, and the ring is recalled. On TCP the server can still read it.

The request must come once the link is up again. `control` leaves the link up.
"""

import time

from rig.commands import run as run_command
from rig.lab import in_vm
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need

READ = "c.recv(99, socket.MSG_DONTWAIT).decode()"


def set_link(state):
    CONTROL or run_command(*in_vm("vm1"), "ip", "link", "set", "eth0", state)


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    client("c.send(b'request')"), need_ring_bytes(server)
    need(server("len(select.select([c], [], [], 10)[0])") == 1, "the request has not come")
    set_link("down")
    time.sleep(4)  # the agent recalls bytes that stand still for 2 s
    came = server(READ)
    set_link("up")
    print(f"expected: request\ncame:     {came}")
    need(came == "request" or server("c.recv(99).decode()") == "request", "that is a worse bug than this one")
    return came != "request"


run(main)
