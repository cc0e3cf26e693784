#!/usr/bin/python3
# Status: fixed
"""A socket's send buffer is full for good, and a byte is unread. One thread polls it for room while another calls system().

poll says POLLOUT for a moment. A write would then take a few bytes or give EAGAIN, and a blocking one would hang.
A tracer draws out the agent's refilling.

Control: the socket has FD_CLOEXEC.
"""

import subprocess
from pathlib import Path

from rig.commands import until
from rig.lab import status
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need

SENDTO = "44"
HAS_ROOM = "waits = select.poll(); waits.register(c, select.POLLOUT)\nbool(waits.poll(0))"


def is_refilling(worker):
    calls = [path.read_text().split() for path in Path(f"/proc/{worker}/task").glob("*/syscall")]
    return any(call[0] == SENDTO and int(call[3], 16) > 10_000 for call in calls)


def main():
    writer, peer = End("vm0"), End("vm1")
    connect(writer, peer)
    writer(f"c.set_inheritable({not CONTROL})\nc.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 100_000)")
    peer("c.send(b'y')"), need_ring_bytes(writer)
    writer("fill(c)")
    worker = status()["worker_pid"]
    words = ["strace", "-f", "-o/dev/null", "-etrace=sendto", "-einject=sendto:delay_enter=300ms", f"-p{worker}"]
    tracer = subprocess.Popen(words, stderr=subprocess.PIPE, text=True)
    need("attached" in tracer.stderr.readline(), "strace does not attach")
    writer("command = background(lambda: ctypes.CDLL(None).system(b'true'))\n0")
    until(lambda: is_refilling(worker) or writer("command(0)") != "BLOCKED", 60, "the hand-back")
    during = writer(HAS_ROOM)
    tracer.terminate(), tracer.wait()
    after = writer(f"command(15)\n{HAS_ROOM}")
    print(f"POLLOUT during the command: {during}, and after it, with nothing written: {after}")
    return during and not after


run(main)
