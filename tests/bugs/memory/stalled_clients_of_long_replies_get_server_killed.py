#!/usr/bin/python3
# Status: fixed
"""A server offers a long reply to a client that has read none before, and reads none now. Its socket took 1.6 MiB, for which its
cgroup is charged, so forty such clients got it killed. Many short replies may not count
as a long one that has been read. The send buffer may reach the 1 MiB that a spill gives any socket.

In `control` the offer is short.
"""

from rig.pair import CONTROL, End, connect, run

OFFER = (64 << 10) if CONTROL else (4 << 20)
MOST = (1 << 20) + 4096


def buffer_after(short_replies):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    # These keep the kernel's own tuning far below that size.
    client("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)")
    server("c.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b'reno')")
    server.tell(f"for _ in range({short_replies}): c.recv(1), c.send(bytes(2000))\n0")
    client(f"for _ in range({short_replies}): c.send(b'?'), c.recv(2000, socket.MSG_WAITALL)\n0"), server.hear()
    server(f"for _ in range(3): outcome(lambda: c.send(bytes({OFFER}), socket.MSG_DONTWAIT)), time.sleep(0.05)\n0")
    size = server("c.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)")
    print(f"after {short_replies} short replies, the send buffer has {size >> 10} KiB")
    return size


run(lambda: max(buffer_after(0), buffer_after(2000)) > MOST)
