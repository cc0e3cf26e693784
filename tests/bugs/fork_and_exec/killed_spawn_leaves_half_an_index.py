#!/usr/bin/python3
# Status: fixed
"""A vfork child is killed as it fills its parent's index of sockets. The parent's next program then misses the unread
ring bytes of a socket that is not in it. Each round has the kill a few instructions later. `control` kills at the exec.

A child fills the index only after a restore, so the tracer spoils its look at the witness.
"""

import tracing
from scenarios.kills import EXECVE, SPAWN, connect_with_bytes_unread
from rig.pair import CONTROL, End, run

FSTAT, GETSOCKOPT = 5, 55
SET_REGISTER, RDI = 6, 112
READ_OUTSIDE = "subprocess.run(['/usr/bin/timeout', '5', 'head', '-c6'], stdin=c, env={}, stdout=-1).stdout.decode()"


def main():
    for instructions in range(0, 1 if CONTROL else 48, 4):
        parent, peer = End("vm0"), End("vm1")
        connect_with_bytes_unread(parent, peer)
        child = tracing.stop_vfork_child(parent.p.pid, lambda: parent.tell(SPAWN), lambda call, *_: call == FSTAT)
        tracing.ptrace(SET_REGISTER, child, RDI, -1)
        tracing.run_to_call(child, lambda call, *_: call == (EXECVE if CONTROL else GETSOCKOPT))
        tracing.kill_after(child, instructions)
        parent.hear()
        if (came := parent(READ_OUTSIDE)) != "unread":
            print(f"after a kill {instructions} instructions on, the next program read {came!r}")
            return True
        parent.kill(), peer.kill()
    return False


run(main, eager=True)
