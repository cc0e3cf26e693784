#!/usr/bin/python3
# Status: fixed
"""As in killed_spawner_leaves_hung_child.py, but the thread that spawns holds a robust mutex. `control` lets the thread with
the guest's lock finish first.
"""

import ctypes

from scenarios.orphans import child_hangs, server_and_client, stop_child_of
from rig.pair import NotSetUp, run

mutex = ctypes.create_string_buffer(64)


def lock_robust_mutex():
    libc, kind = ctypes.CDLL(None), ctypes.create_string_buffer(8)
    return libc.pthread_mutexattr_setrobust(kind, 1) or libc.pthread_mutex_init(mutex, kind) or libc.pthread_mutex_lock(mutex)


def main():
    server, client, forker = server_and_client()
    if server("lock_robust_mutex()") != 0:
        raise NotSetUp("no robust mutex")
    return child_hangs(server, client, forker, stop_child_of(server), server.p.kill)


run(main)
