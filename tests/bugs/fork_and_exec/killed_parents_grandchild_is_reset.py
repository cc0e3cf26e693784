#!/usr/bin/python3
# Status: fixed
"""A client is killed with a request unread in its ring. Its idle child forks and exits just as the agent turns to it,
which strace makes sure of. The grandchild must go on with the connection.

In `control` the child goes on itself.
"""

import os
import select
import signal
import subprocess
import time

from rig.commands import spawn
from rig.lab import status
from rig.pair import CONTROL, PLAIN, End, connect, need_ring_bytes, outcome, run
from rig.verdict import Missed


def leave_heir(c, order):
    if (child := os.fork()) == 0:
        open(order).read()
        CONTROL or os.fork() and os._exit(0)
        outcome(lambda: c.send(b", and more")), c.close(), os._exit(0)
    return child


def await_word(tracer, word):
    said, end = b"", time.monotonic() + 20
    while word not in said:
        if time.monotonic() > end:
            raise Missed(f"strace did not say {word}")
        if select.select([tracer.stdout], [], [], 0.1)[0]:
            said += os.read(tracer.stdout.fileno(), 65536)


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    os.mkfifo(order := os.path.abspath("order"))
    child = client(f"leave_heir(c, {order!r})")
    if not PLAIN:
        words = ["strace", "-f", "-epidfd_open", "-einject=pidfd_open:delay_enter=100ms", f"-p{status()['worker_pid']}"]
        await_word(tracer := spawn("timeout", "60", *words, stderr=subprocess.STDOUT), b"attached")
    client("c.send(b'request')"), need_ring_bytes(server)
    client.kill()
    PLAIN or await_word(tracer, b"pidfd_open(%d," % child)
    open(order, "w").close()
    PLAIN or (time.sleep(0.05), tracer.send_signal(signal.SIGTERM))
    came = server("c.recv(99, socket.MSG_WAITALL).decode()")
    print("the server read", repr(came))
    return came != "request, and more"


run(main)
