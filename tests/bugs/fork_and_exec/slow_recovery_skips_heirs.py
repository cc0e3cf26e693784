#!/usr/bin/python3
# Status: open
# Needs: quiet
# Fault: A process that has written to a ring is killed while the agent restarts. If the new agent then needs over a second to find such processes' children, their connections are reset.
# Harm: reset
# Rank: 63
# Why: The survivor's VM waits for that search, and no VM may hold up another for long.
"""Three writers fork and are killed while no worker of the agent runs. Each of the next worker's searches for a child takes
1.2 s, which strace makes sure of. Every child must go on with its connection.

In `control` the searches are quick.
"""

import os
import signal
import subprocess
import time

from rig.commands import spawn
from rig.lab import status
from rig.pair import CONTROL, End, connect, has_ring_bytes, run
from rig.verdict import need


def main():
    pairs = [(End("vm0"), End("vm1")) for _ in range(3)]
    for reader, writer in pairs:
        connect(reader, writer)
    agent = status()
    os.kill(agent["pid"], signal.SIGSTOP), os.kill(agent["worker_pid"], signal.SIGKILL)
    sockets = [f"-Psocket:[{writer('os.fstat(c.fileno()).st_ino')}]" for _, writer in pairs]
    for _, writer in pairs:
        writer("c.send(bytes(100))")
        writer("os.fork() and os.kill(os.getpid(), signal.SIGKILL)\n0")
        writer.p.wait()
    if not CONTROL:
        words = ["strace", "-f", "-o/dev/null", *sockets, "-einject=getsockopt:delay_enter=1200ms:when=1", f"-p{agent['pid']}"]
        tracer = spawn(*words, stderr=subprocess.STDOUT)
        need(b"attached" in tracer.stdout.readline(), "strace did not attach")
    os.kill(agent["pid"], signal.SIGCONT)
    deadline = time.monotonic() + 8
    while any(has_ring_bytes(reader) for reader, _ in pairs) and time.monotonic() < deadline:
        time.sleep(0.1)
    CONTROL or tracer.terminate()
    came = [(writer("c.send(b'x')"), reader("c.recv(101, socket.MSG_WAITALL)")) for reader, writer in pairs]
    print("expected: each child sends 1 and its reader gets 101\ncame:    ", came)
    need(all((sent == 1) == (read == 101) for sent, read in came), "that is a worse bug than this one")
    return came != [(1, 101)] * len(pairs)


run(main)
