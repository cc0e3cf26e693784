#!/usr/bin/python3
# Status: open
# Fault: A process that has written to a ring is killed, and its child uses the socket. If the agent needs over 2.5 s to find that child, as it may on badly overloaded cores, the connection is reset.
# Harm: reset
# Rank: 62
# Why: The agent reads the child's requests meanwhile, which the child takes to mean that it could have acted.
"""A client is killed with a request unread in its ring, and its child writes. strace holds up each of the agent's loans for
a minute, and the rest of the agent runs. In `control` it does not.
"""

from rig.commands import spawn, until
from rig.lab import status
from rig.pair import CONTROL, End, connect, need_ring_bytes, run


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    worker = status()["worker_pid"]
    if not CONTROL:
        words = ["strace", "-f", "-o/dev/null", "-epidfd_getfd", "-einject=pidfd_getfd:delay_enter=60s", f"-p{worker}"]
        tracer = spawn("timeout", "60", *words)
        until(lambda: "TracerPid:\t0" not in open(f"/proc/{worker}/status").read(), 20, "strace")
    client("c.send(b'request')"), need_ring_bytes(server)
    client("os.fork() and os.kill(os.getpid(), signal.SIGKILL)\n0"), client.p.wait()
    print("the child's write gives", came := client("c.send(b'x')"))
    CONTROL or (tracer.terminate(), tracer.wait())
    return came != 1


run(main)
