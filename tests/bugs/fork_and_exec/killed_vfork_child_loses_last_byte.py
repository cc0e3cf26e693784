#!/usr/bin/python3
# Status: fixed
"""With the agent away, a vfork child takes a socket through exec, and so recalls its ring. It is killed just before or
after that send. No byte may be lost or repeated, and the parent must not hang. `control` kills it at the exec.
"""

import tracing
from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run

SENDMSG, EXECVE = 46, 59


def main():
    pairs = [(End("vm0"), End("vm1")) for _ in range(2)]
    for writer, reader in pairs:
        connect(writer, reader)
        writer("c.send(b'unread')")
        need_ring_bytes(reader)
    nw("lab", "pause", "host0")
    heard = []
    for stops_left, (writer, reader) in enumerate(pairs):

        def is_wanted(call, *arguments):
            nonlocal stops_left
            stops_left -= call == SENDMSG
            return call == EXECVE if CONTROL else stops_left < 0

        tracing.kill_vfork_child(writer.p.pid, lambda: writer.tell("subprocess.call('true', stdin=c)"), is_wanted)
        if writer.is_silent(5):
            print("the parent hangs")
            return True
        writer.hear()
        writer("c.send(b'!'); c.close()\n0")
        heard.append(reader("c.settimeout(5)\nb''.join(iter(lambda: c.recv(99), b'')).decode()"))
    print("the readers got", heard)
    return heard != ["unread!"] * 2


run(main)
