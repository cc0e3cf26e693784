#!/usr/bin/python3
# Status: fixed
"""A vfork child is killed as a socket leaves its slot, so that the channel still lists the socket. When the slot is given
out again, the connection that has that socket's record by then is reset. Each round has the kill a few instructions
later, up to the child's next system call. `control` has no kill.
"""

import fcntl
import itertools
import os
import signal
import struct
from pathlib import Path

import tracing
from scenarios.kills import SPAWN, connect_with_bytes_unread
from rig.pair import CONTROL, End, connect, run

FILE_CONTROL, SET_LASTING_LOCK, RINGS_MARK = 72, 37, (1 << 62) + (9 << 41)


def kill_in_leaving(parent, instructions):
    """False if the child has got past its next system call."""

    def clears_rings_mark(call, _, command, lock, *rest):
        if (call, command) != (FILE_CONTROL, SET_LASTING_LOCK):
            return False
        with open(f"/proc/{parent.p.pid}/mem", "rb") as memory:
            kind, start, length = struct.unpack("hxxxxxxqq", os.pread(memory.fileno(), 24, lock))
        # The mark of unread bytes goes with it, if the agent has finished its recall by then.
        return (kind, start) == (fcntl.F_UNLCK, RINGS_MARK) and length in (2, 2 + (1 << 40))

    child = tracing.stop_vfork_child(parent.p.pid, lambda: parent.tell(SPAWN), clears_rings_mark)
    tracing.run_to_call(child, clears_rings_mark)
    calls = set()
    for _ in range(instructions):
        tracing.ptrace(tracing.STEP, child, 0, 0), tracing.wait_for(child)
        calls.add(Path(f"/proc/{child}/syscall").read_text().split()[0])
    if CONTROL:
        tracing.let_go(child)
    else:
        os.kill(child, signal.SIGKILL), tracing.wait_for(child)
    parent.hear()
    return calls <= {"-1"}


def main():
    parent, peer = End("vm0"), End("vm1")
    for instructions in itertools.count(0, 4):
        connect_with_bytes_unread(parent, peer)
        goes_on = kill_in_leaving(parent, instructions)
        parent("c.close()"), peer("left = c\n0")
        connect(parent, peer, rounds=3)
        parent("bystander = c\n0"), peer("bystander = c; left.close()\n0")
        connect(parent, peer, rounds=3)
        came = [parent("bystander.send(b'?')"), peer("bystander.recv(1)")]
        if came != [1, 1]:
            print(f"after a kill {instructions} instructions on, a write and a read on another connection gave {came}")
            return True
        if not goes_on:
            print(f"no kill in {instructions} instructions did harm")
            return False
        for end in parent, peer:
            end("bystander.close(), c.close()")


run(main, eager=True)
