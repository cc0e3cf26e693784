#!/usr/bin/python3
# Status: fixed
"""A process passes a socket with more unread ring bytes than its cgroup allows its sockets. The agent finds that out
only when the socket is in pieces, and resets the connection. `control` sets an ample limit.
"""

import socket
import time

from cgroups import memory_cgroup
from rig.pair import CONTROL, End, NotSetUp, connect, has_ring_bytes, run

BURST = 400_000


def pass_and_read(c):
    mine, theirs = socket.socketpair()
    socket.send_fds(mine, [b"x"], [c.fileno()])
    with socket.socket(fileno=socket.recv_fds(theirs, 1, 1)[1][0]) as passed:
        return passed.recv(BURST, socket.MSG_WAITALL)


def main():
    reader, writer = End("vm0"), End("vm1")
    with memory_cgroup(1 << 30) as (group, _):
        try:
            limit = group / "memory.kmem.tcp.limit_in_bytes"
            has_limit = limit.exists()  # The second version of cgroups has none for sockets alone.
            has_limit and limit.write_text(str(1 << 30))
            (group / "cgroup.procs").write_text(str(reader("os.getpid()")))
            connect(reader, writer)
            for _ in range(200):
                writer.tell(f"c.sendall(bytes({BURST}))")
                time.sleep(0.05)
                if not writer.is_silent(0) and has_ring_bytes(reader):
                    break
                reader(f"c.recv({BURST}, socket.MSG_WAITALL)"), writer.hear()
            else:
                raise NotSetUp("no burst was all in the ring")
            has_limit and not CONTROL and limit.write_text(str(BURST // 2))
            print("the read gave", came := reader("pass_and_read(c)"))
            return came != BURST
        finally:
            reader.kill()


run(main)
