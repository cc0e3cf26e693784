#!/usr/bin/python3
# Status: fixed
"""Four connections in one level-triggered set have bytes: three in their rings, and the last on TCP, as after a
spill. A wait with room for two events reports the first two. The program empties the last, and the next wait
reports it, though a blocking read would now hang. The kernel asks each file again before it reports it.

In `control` the array has room for all.
"""

from rig.commands import until
from rig.pair import CONTROL, PLAIN, End, connect, has_ring_bytes, run, warm_onto_rings


def main():
    server, client = End("vm0"), End("vm1")
    server("e = select.epoll(); every = []\n0"), client("every = []\n0")
    for _ in range(4):
        connect(server, client, rounds=0)
        last = server("e.register(c, select.EPOLLIN); every.append(c)\nc.fileno()")
        client("every.append(c)")
        warm_onto_rings(server, client)
    wait = f"[number for number, _ in e.poll(0, {16 if CONTROL else 2})]"
    server(wait)
    client("[each.send(b'x') for each in every[:3]]")
    client("c.sendto(b'y', c.getpeername())")  # with an address, it goes over TCP
    until(lambda: PLAIN or not has_ring_bytes(server), 20, "the byte on TCP")
    before = server(wait)
    server("c.recv(100)")
    after = server(wait)
    print(f"before {last} is emptied: {before}; after: {after}, and its read gives", server("c.recv(1, socket.MSG_DONTWAIT)"))
    return last in after


run(main)
