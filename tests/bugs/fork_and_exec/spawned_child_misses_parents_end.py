#!/usr/bin/python3
# Status: fixed
"""As in killed_spawner_leaves_hung_child.py, but the parent's process id cannot show its end. Either the child is in a new
PID namespace, or a third thread executes a program. `control` lets the thread with the lock finish first.
"""

import tracing
from scenarios.kills import EXECVE
from scenarios.orphans import child_hangs, server_and_client, stop_child_of, stop_thread_at
from rig.pair import NotSetUp, run

CLONE_NEWPID = 0x20000000
# The program lives until the script closes its input, and has no copy of the socket.
PROGRAM = "ctypes.CDLL(None).execl(b'/bin/sh', b'sh', b'-c', b'exec %d<&-; echo 0; read line' % c.fileno(), None)"


def hangs_in_new_namespace():
    server, client, forker = server_and_client()
    if server(f"ctypes.CDLL(None).unshare({CLONE_NEWPID})") != 0:
        raise NotSetUp("no PID namespace")
    return child_hangs(server, client, forker, stop_child_of(server), server.p.kill)


def hangs_after_exec():
    server, client, forker = server_and_client()
    executer = server(f"orphans.do_when_told(lambda: {PROGRAM})")
    child = stop_child_of(server)
    stop_thread_at(EXECVE, server, *executer)
    return child_hangs(server, client, forker, child, lambda: tracing.let_go(executer[0]), server.hear)


run(lambda: any([hangs_in_new_namespace(), hangs_after_exec()]))
