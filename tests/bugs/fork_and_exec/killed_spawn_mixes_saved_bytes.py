#!/usr/bin/python3
# Status: fixed
"""A vfork child is killed as it first touches a new page for saved bytes. What its parent then saves there overlaps, and
it reads wrong bytes. Each round has the kill one instruction later. `control` kills at the exec.
"""

import tracing
from scenarios.kills import EXECVE, SPAWN, connect_with_bytes_unread
from rig.pair import CONTROL, End, run

MADVISE, DO_NOT_DUMP = 28, 16
FORK_AND_READ = "os.waitpid(os.fork() or os._exit(0), 0)\n[c.recv(99, socket.MSG_DONTWAIT).hex() for c in C]"


def is_wanted(call, _, __, advice, *rest):
    return call == EXECVE if CONTROL else (call, advice) == (MADVISE, DO_NOT_DUMP)


def main():
    for instructions in range(1 if CONTROL else 16):
        parent, peer = End("vm0"), End("vm1")
        parent("C = []\n0"), peer("C = []\n0")
        for _ in range(3):
            connect_with_bytes_unread(parent, peer)
            parent("C.append(c)"), peer("C.append(c)")
        tracing.kill_vfork_child(parent.p.pid, lambda: parent.tell(SPAWN), is_wanted, instructions)
        parent.hear(), parent.tell(FORK_AND_READ)
        if (came := "nothing" if parent.is_silent(10) else parent.hear()) != [b"unread".hex()] * 3:
            print(f"after a kill {instructions} instructions on, the parent read {came}")
            return True
        parent.kill(), peer.kill()
    return False


run(main, eager=True)
