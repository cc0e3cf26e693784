#!/usr/bin/python3
# Status: fixed
"""A socket has an uncollected zero-copy completion. A forked child's long write is cut short by the server's reset, which one
of its steps takes. The child then executes `cat` outside Nearwire, which reads the last words and a clean end of file.

leave_stand_in_beside_readers takes the error queue's POLLERR for a stand-in, and so leaves none. ptrace only times the reset.

`control` collects the completion first.
"""
import os

import tracing
from rig.commands import until
from rig.pair import CONTROL, End, connect, run, warm_onto_rings

SENDTO, SENDMSG = 44, 46


def fork_writer(c):
    """The unread byte has the write go in steps."""
    if (child := os.fork()) == 0:
        c.send(bytes(64 << 20))
        null = os.open("/dev/null", os.O_WRONLY)
        os.dup2(c.fileno(), 0), os.dup2(null, 1), os.dup2(null, 2)
        os.execve("/bin/cat", ["cat"], {})
    return child


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("c.setsockopt(1, 60, 1)\nc.send(b'z', 0x4000000)"), server("c.recv(1)")
    warm_onto_rings(client, server)
    if CONTROL:
        client("c.recvmsg(1, 200, socket.MSG_ERRQUEUE)\n0")
    server("c.send(b'!')")
    child = client("fork_writer(c)")
    server("c.recv(1)\ntime.sleep(1)")
    client("c.recv(1)")
    server("c.send(b'last words')")
    client("c.recv(10, socket.MSG_PEEK)")
    tracing.seize(child)
    server.tell("while select.select([c], [], [], 1)[0]: c.recv(1 << 20)\n0")
    tracing.run_to_call(child, lambda call, *_: call in (SENDTO, SENDMSG))
    server.hear()
    server("c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))\nc.close()")
    until(lambda: " 01 " not in open(f"/proc/{child}/net/tcp").read(), 20, "the reset")
    tracing.let_go(child)
    print("cat's status was", status := client("os.wait()[1]"))
    return status == 0


run(main)
