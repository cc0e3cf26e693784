#!/usr/bin/python3
# Status: fixed
"""As error_queue_hides_failed_hand_back, on a connection that has ended cleanly both ways.
A hand-back fails, and the agent is held up between saying so and dropping the connection. The socket has a zero-copy
completion that it has yet to collect. Its read must fail, and gives the bytes that follow the lost ones.

`control` collects the completion first.
"""

import subprocess

from rig.commands import until
from rig.lab import status
from rig.pair import CONTROL, End, connect, need_ring_bytes, run, warm_onto_rings
from rig.verdict import Missed, need

FAILED = 3


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    reader("c.setsockopt(1, 60, 1)\nc.send(b'z', 0x4000000)"), writer("c.recv(1)")
    warm_onto_rings(reader, writer)
    until(lambda: reader("p = select.poll(); p.register(c, 0)\np.poll(0)"), 60, "the completion")
    CONTROL and reader("c.recvmsg(1, 200, socket.MSG_ERRQUEUE)\n0")
    writer("c.send(b'first')")
    need_ring_bytes(reader)
    writer("c.setsockopt(1, 60, 1)\nc.send(b'second', 0x4000000)")
    reader("c.shutdown(socket.SHUT_WR)"), writer("c.shutdown(socket.SHUT_WR)")
    until(lambda: reader("c.getsockopt(6, socket.TCP_INFO, 1)[0]") == 7, 20, "the end")
    worker, inode = status()["worker_pid"], reader("os.fstat(c.fileno()).st_ino")
    faults = ["-e", "inject=connect:error=EIO", "-e", "inject=utimensat:signal=STOP:when=2"]
    command = ["strace", "-f", "-o/dev/null", "-P", f"socket:[{inode}]", *faults, f"-p{worker}"]
    tracer = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    try:
        need("attached" in tracer.stderr.readline(), "strace did not attach")
        reader("c.setsockopt(1, socket.SO_RCVLOWAT, 2)")
        if reader("os.fstat(c.fileno()).st_atime_ns % 4") != FAILED:
            raise Missed("the hand-back did not fail")
        print("the read gave", came := reader("c.recv(99, socket.MSG_DONTWAIT)"))
    finally:
        tracer.kill(), tracer.wait()
    return came not in ("ECONNRESET", "ENOTCONN")


run(main)
