#!/usr/bin/python3
# Status: fixed
"""A client's forked child makes a long write, a step of which takes the server's reset. The child then executes a command that
inherits the socket. The parent knows of no error, and reads the server's last words from the kernel's queue meanwhile.
It must get them once, and then the reset.

strace holds the agent for a moment before it would take the socket apart. In `control` the parent waits for the command.
"""

import os
import subprocess
import time

import tracing
from rig.commands import spawn, until
from rig.lab import status
from rig.pair import CONTROL, End, connect, run
from rig.verdict import need

SENDTO, SENDMSG = 44, 46


def fork_writer(c):
    """The unread byte has the write go in steps."""
    c.set_inheritable(True)
    if (child := os.fork()) == 0:
        c.send(bytes(64 << 20))
        os.execve("/bin/true", ["true"], {})
    return child


def goes_wrong(has_changed_hands):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    server("c.send(b'!')")
    child = client("fork_writer(c)")
    server("c.recv(1)")
    until(lambda: ") S " in open(f"/proc/{child}/stat").read(), 20, "the write's wait")
    client("c.recv(1)")
    has_changed_hands and client("subprocess.call(['/bin/true'], stdin=c)")
    words = ["timeout", "30", "strace", "-f", "-etrace=connect", "-einject=connect:delay_enter=300ms", f"-p{status()['worker_pid']}"]
    tracer = spawn(*words, stderr=subprocess.STDOUT)
    need(b"attached" in tracer.stdout.readline(), "cannot trace the agent")
    os.set_blocking(tracer.stdout.fileno(), False)
    server("c.send(b'last words')")
    client("c.recv(10, socket.MSG_PEEK)")
    tracing.seize(child)
    server.tell("while select.select([c], [], [], 1)[0]: c.recv(1 << 20)\n0")
    tracing.run_to_call(child, lambda call, *_: call in (SENDTO, SENDMSG))
    server.hear()
    server("c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))\nc.close()")
    until(lambda: " 01 " not in open(f"/proc/{child}/net/tcp").read(), 20, "the reset")
    tracing.let_go(child)
    said, end = b"", time.monotonic() + 20
    while ") Z " not in open(f"/proc/{child}/stat").read() and (CONTROL or b"AF_UNSPEC" not in said) and time.monotonic() < end:
        said += tracer.stdout.read(4096) or b""
        time.sleep(0.01)
    results = [client("c.recv(99)")]
    tracer.terminate()
    client("os.wait()")
    results.append(client("c.recv(99)"))
    print("the parent's reads gave", results)
    return results != [10, "ECONNRESET"]


run(lambda: any([goes_wrong(False), goes_wrong(True)]))
