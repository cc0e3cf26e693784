#!/usr/bin/python3
# Status: fixed
"""A client has written 20 kB, which its link of 10 Mbit/s would have delivered long ago. The server shuts both directions down, and
then reads. The recalled bytes arrived behind that shutdown, which reset the connection.

In `control` the link has no limit.
"""

from rig.commands import run as run_command
from rig.lab import in_vm
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import Missed
from scenarios.long_replies import grow_rings

SIZE = 20_000
LONGEST_WAIT = 0.2


def main():
    CONTROL or run_command(*in_vm("vm1", True), *"tc qdisc add dev eth0 root tbf rate 10mbit burst 4kb limit 1mb".split())
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    grow_rings(server, client, 2 * SIZE)
    client(f"c.sendall(bytes({SIZE}))"), need_ring_bytes(server)
    if server("began = time.monotonic(); c.shutdown(socket.SHUT_RDWR)\ntime.monotonic() - began") >= LONGEST_WAIT:
        raise Missed("the machine held the recall up")
    came = server(f"time.sleep(0.3)\n[outcome(lambda: c.recv({2 * SIZE})) for _ in range(2)]")
    error = client("c.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)")
    print(f"the server reads {came}, and the client's error is {error}")
    return [came, error] != [[SIZE, "EOF"], 0]


run(main)
