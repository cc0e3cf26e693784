#!/usr/bin/python3
# Status: fixed
"""A program exits with nothing unread, so its kernel must send a FIN. It sent a reset if another thread took the socket back to
rings during the exit, or if the socket had been closed while another thread's read kept it open.

In `control` no other thread uses the socket.
"""

import time

import tracing
from rig.pair import CONTROL, End, connect, run, warm
from scenarios.held_threads import Held, await_reset_on_close, on_cue  # noqa: F401
from scenarios.kernels_end import KernelsEnd

EXIT_GROUP = 231


def goes_on_in_exit(client, server):
    exiting = Held(server, "ctypes.CDLL(None)._exit(0)")
    exiting.run_to(lambda number, *_: number == EXIT_GROUP)
    for _ in range(0 if CONTROL else 10):
        warm(client, server), time.sleep(0.05)
    tracing.let_go(exiting.thread)


def reads_closed_socket(client, server):
    if not CONTROL:
        server("background(lambda: c.recv(1))(0.5)")
    await_reset_on_close(server)
    server.tell("c.close(), os._exit(0)")


def end_after(ending):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    end = KernelsEnd(client)
    ending(client, server)
    print(f"a program that {ending.__name__} sends", came := end.wait())
    return came


run(lambda: {end_after(goes_on_in_exit), end_after(reads_closed_socket)} != {"a FIN"})
