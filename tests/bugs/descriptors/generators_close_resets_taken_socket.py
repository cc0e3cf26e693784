#!/usr/bin/python3
# Status: fixed
"""A server that has made a ctypes callback has a request unread in its ring. A worker takes the socket with
pidfd_getfd, and the server closes its own descriptor. The worker must be able to answer.

In the control the server has made no callback.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, run

PIDFD_GETFD = 438


def main():
    client, server, worker = End("vm0"), End("vm1"), End("vm1")
    if not CONTROL:
        server("callback = ctypes.CFUNCTYPE(None)(print)\n0")
    connect(client, server)
    client("c.send(b'request')")
    need_ring_bytes(server)
    number = server("c.fileno()")
    worker(f"c = socket.socket(fileno=ctypes.CDLL(None).syscall({PIDFD_GETFD}, os.pidfd_open({server.p.pid}), {number}, 0))\n0")
    server("c.close()")
    came = worker("c.recv(99)"), worker("c.send(b'reply')"), client("c.recv(99)")
    print("the worker's read, its write, and the client's read:", came)
    return came != (7, 5, 5)


run(main)
