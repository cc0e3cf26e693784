#!/usr/bin/python3
# Status: fixed
"""The state folder has stalled, and the worker is killed in the middle of a recall. Each byte must still come once.

`control` leaves the folder alone.
"""

import ctypes
import os

from rig.pair import CONTROL, background, run, slow_page
from scenarios.worker_kills import does_a_kill_cost_a_connection, pass_and_read, state_folder  # noqa: F401

LIST_FOLDER = 217


def main():
    page, pager = slow_page()
    if not CONTROL:  # The listing keeps the folder's lock while it waits for the page.
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(page)))
        background(lambda: ctypes.CDLL(None).syscall(LIST_FOLDER, os.open(state_folder(), os.O_RDONLY), address, 4096))
        os.read(pager, 32)
    try:
        return does_a_kill_cost_a_connection()
    finally:
        os.close(pager)


run(main)
