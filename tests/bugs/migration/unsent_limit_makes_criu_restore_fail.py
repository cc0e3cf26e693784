#!/usr/bin/python3
# Status: fixed
"""A VM has net.ipv4.tcp_notsent_lowat set. A ring took more than that, and its recall left the socket with more unsent bytes than
TCP ever would. CRIU cannot put so many back, so the restore of such a VM failed.

The reader's buffer is fixed, so that the bytes stay unsent. In `control` the socket has the limit as an option of its own.
"""

from rig.commands import run as run_command
from rig.lab import in_vm
from rig.pair import CONTROL, End, connect, run
from scenarios.long_replies import grow_rings

LIMIT, SIZE = 128 << 10, 900_000
LARGEST_PACKET = 64 << 10  # by which TCP passes the limit too
UNSENT = "struct.unpack('i', fcntl.ioctl(c, 0x894B, bytes(4)))[0]"


def main():
    CONTROL or run_command(*in_vm("vm1", True), "sysctl", "-w", f"net.ipv4.tcp_notsent_lowat={LIMIT}")
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)")
    CONTROL and server(f"c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, {LIMIT})")
    grow_rings(client, server, LIMIT // 2)
    most = 0
    for _ in range(8):
        taken = server(f"c.send(bytes({SIZE}), socket.MSG_DONTWAIT)")
        server("c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes(8))")  # which has the ring recalled
        most = max(most, server(UNSENT))
        client(f"c.recv({taken}, socket.MSG_WAITALL)")
        grow_rings(client, server, 1)
    print(f"with a limit of {LIMIT}, the socket had up to {most} bytes unsent")
    return most > LIMIT + LARGEST_PACKET


run(main)
