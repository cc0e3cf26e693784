#!/usr/bin/python3
# Status: fixed
"""A server has a long request unread, in its ring or on its way from there, and an exec fails. That must leave no trace: the server
reads the request, answers and closes, and its client must read the answer and a clean end.

In `control` there is no exec.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.long_replies import grow_rings

SIZE = 600_000


def is_wrong(is_recalled):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    server("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)")
    grow_rings(server, client, SIZE)
    client(f"c.sendall(bytes({SIZE}))"), need_ring_bytes(server)
    is_recalled and client("c.shutdown(socket.SHUT_WR)")
    CONTROL or server("os.execv('/no/such/program', ['program'])")
    linger = server("c.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER, 8).hex()")
    server(f"c.recv({SIZE}, socket.MSG_WAITALL), c.send(b'answer'), c.close()\n0")
    came = client("[outcome(lambda: c.recv(9)) for _ in range(2)]")
    print(f"the linger is {linger}, and the client reads {came}")
    return [linger, came] != [bytes(8).hex(), [6, "EOF"]]


run(lambda: any([is_wrong(False), is_wrong(True)]))
