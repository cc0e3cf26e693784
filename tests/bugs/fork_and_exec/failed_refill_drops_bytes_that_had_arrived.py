#!/usr/bin/python3
# Status: fixed
"""A long answer lies in a ring, and its writer resets the connection when only a window's worth has been recalled. The
reader's VM has its loopback down, and the reader gives the socket to `cat`. That must get at least what the kernel had.

In `control` the loopback is up.
"""

from rig.commands import run as run_command, until
from rig.lab import in_vm
from rig.pair import CONTROL, End, connect, run
from rig.verdict import PLAIN
from scenarios.kernels_end import KernelsEnd
from scenarios.long_replies import grow_rings

SIZE = 600_000


def queued(end):
    inode = str(end("os.fstat(c.fileno()).st_ino"))
    return next(int(row[4].split(":")[1], 16) for row in map(str.split, open(f"/proc/{end.p.pid}/net/tcp")) if row[9] == inode)


def main():
    CONTROL or run_command(*in_vm("vm0", plain=True), *"ip link set lo down".split())
    reader, writer = End("vm0"), End("vm1")
    reader("os.setuid(1234)")
    connect(reader, writer)
    reader("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)")
    PLAIN or grow_rings(reader, writer, SIZE)
    writer(f"c.sendall(bytes({SIZE}))")
    arrived = until(lambda: queued(reader), 30, "the agent's recall")
    end = KernelsEnd(reader)
    writer("c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0)), c.close()"), end.wait()
    came = reader("len(subprocess.run('/bin/cat', stdin=c, capture_output=True, env={}).stdout)")
    print(f"expected: at least {arrived} bytes\ncame:    ", came)
    return came < arrived


run(main)
