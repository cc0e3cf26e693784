#!/usr/bin/python3
# Status: fixed
"""Two servers have written to their rings. Each forks and waits, and its child becomes another user, who may not signal
the parent. One child writes, and the other executes a command that does. For 7 s the agent is paused, or none listens.
Both must go on once it is back. In `control` the children stay root.
"""

import os
import signal

from rig.lab import status
from rig.pair import CONTROL, End, connect, run


def serve_in_child(c, executes, user):
    if (child := os.fork()) == 0:
        os.setuid(user)
        if executes:
            os.dup2(c.fileno(), 1), os.execv("/bin/echo", ["echo", "-n", "answer"])
        try:
            c.send(b"answer")
        finally:
            os._exit(0)
    os.waitpid(child, 0), c.close()


def is_wrong(workers_signal):
    pairs = [(End("vm0"), End("vm1"), executes) for executes in (False, True)]
    for client, server, _ in pairs:
        connect(client, server)
    agent = status()
    os.kill(agent["pid"], signal.SIGSTOP), os.kill(agent["worker_pid"], workers_signal)
    for _, server, executes in pairs:
        server("c.send(b'an ')"), server.tell(f"serve_in_child(c, {executes}, {0 if CONTROL else 65534})")
    pairs[0][1].is_silent(7)
    os.kill(agent["worker_pid"], signal.SIGCONT), os.kill(agent["pid"], signal.SIGCONT)
    came = [client("c.makefile().read()") for client, _, _ in pairs]
    print(f"after {workers_signal.name} the clients read {came}")
    return came != ["an answer"] * 2


run(lambda: any([is_wrong(signal.SIGSTOP), is_wrong(signal.SIGKILL)]))
