#!/usr/bin/python3
"""A vfork child is killed as it fills its parent's index of sockets. The parent's next program then misses the unread
ring bytes of a socket that is not in it. Each round has the kill a few instructions later. `control` kills at the exec.
"""

import tracing
from kills import EXECVE, SPAWN, connect_with_bytes_unread
from pair import CONTROL, End, run

MAP, INDEX_BYTES = 9, 4 * 65536
READ_OUTSIDE = "subprocess.run(['/usr/bin/timeout', '5', 'head', '-c6'], stdin=c, env={}, stdout=-1).stdout.decode()"


def main():
    for instructions in range(0, 1 if CONTROL else 48, 4):
        parent, peer = End("vm0"), End("vm1")
        connect_with_bytes_unread(parent, peer)

        def is_wanted(call, _, size, *rest):
            return call == EXECVE if CONTROL else (call, size) == (MAP, INDEX_BYTES)

        tracing.kill_vfork_child(parent.p.pid, lambda: parent.tell(SPAWN), is_wanted, instructions)
        parent.hear()
        if (came := parent(READ_OUTSIDE)) != "unread":
            print(f"after a kill {instructions} instructions on, the next program read {came!r}")
            return True
        parent.kill(), peer.kill()
    return False


run(main, eager=True)
