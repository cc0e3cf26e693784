#!/usr/bin/python3
# Status: fixed
"""200 clients close, and then 200 others write. One epoll_wait with room for all must report the ends first.

`control` has ten of each.
"""

import time

from rig.commands import until
from rig.pair import CONTROL, End, nw, run

HALF = 10 if CONTROL else 200


def main():
    def warm_all():
        server.tell("for _ in range(15):\n  for x in every: x.send(x.recv(1))\n0")
        client("for _ in range(15):\n  for x in every: x.send(b'x')\n  for x in every: x.recv(1)\n0"), server.hear()
        return nw("ss").count(" shm ") == 4 * HALF

    server, client = End("vm0"), End("vm1")
    port = server("l = socket.create_server(('', 0), backlog=4096)\nl.getsockname()[1]")
    server.tell(f"every = [l.accept()[0] for _ in range({2 * HALF})]\n0")
    client(f"every = [socket.create_connection(({nw('lab', 'addr', 'vm0')!r}, {port})) for _ in range({2 * HALF})]\n0")
    server.hear()
    until(warm_all, 120, "rings"), warm_all()
    server("e = select.epoll()\nfor x in every: e.register(x, select.EPOLLIN | select.EPOLLET)\ne.poll(0, 4096)")
    client(f"for x in every[:{HALF}]: x.close()\n0")
    until(lambda: open(f"/proc/{server.p.pid}/net/tcp").read().count(" 08 ") == HALF, 60, "the FINs")
    time.sleep(0.5)
    client(f"for x in every[{HALF}:]: x.send(b'y')\n0")
    late = server(f"sum(each >= every[{HALF}].fileno() for each, _ in e.poll(1, 4096)[:{HALF}])")
    print(late, "ends came behind bytes")
    return late != 0


run(main)
