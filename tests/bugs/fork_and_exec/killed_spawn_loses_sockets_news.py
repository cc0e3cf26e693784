#!/usr/bin/python3
# Status: fixed
"""A vfork child is killed between the two steps that post a socket's news. Its parent hears no more news of it, or of the next
socket that has its record. So that one gets no rings if it is in an epoll set. Each round has the kill later in that
function. `control` kills at the exec.
"""

import subprocess
from pathlib import Path

import tracing
from scenarios.kills import EXECVE, SPAWN, connect_with_bytes_unread
from rig.pair import CONTROL, End, connect, has_ring_bytes, run, warm


def address_of(function, pid):
    start, *_, library = next(line for line in Path(f"/proc/{pid}/maps").open() if "libnearwire" in line).split()
    symbols = subprocess.check_output(["nm", "-C", library], text=True).splitlines()
    return int(start.split("-")[0], 16) + int(next(line for line in symbols if f"::{function}(" in line).split()[0], 16)


def reaches_rings_in_set(parent, peer):
    connect(parent, peer, rounds=0)
    parent("e.register(c, select.EPOLLIN)\ne.poll(0)")
    for rounds in (300, 3000, 10000):
        warm(parent, peer, rounds)
        peer("c.send(b'!')")
        if parent("e.poll(10)") and has_ring_bytes(parent):
            return True
        parent("c.recv(1)")
    return False


def main():
    parent, peer = End("vm0"), End("vm1")
    parent("e = select.epoll()\n0")
    posting = address_of("post_news", parent.p.pid)
    for instructions in range(0, 1 if CONTROL else 24, 3):
        connect_with_bytes_unread(parent, peer)
        child = tracing.stop_vfork_child(parent.p.pid, lambda: parent.tell(SPAWN), lambda call, *rest: call == EXECVE or not CONTROL)
        CONTROL or tracing.run_to_address(child, posting)
        tracing.kill_after(child, instructions)
        parent.hear()
        parent("c.close()\n0")
        if not reaches_rings_in_set(parent, peer):
            print(f"after a kill {instructions} instructions on, the next connection stays on TCP")
            return True
        parent("c.close()\n0")
    return False


run(main)
