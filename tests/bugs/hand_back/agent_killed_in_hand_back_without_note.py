#!/usr/bin/python3
# Status: fixed
"""The folder for notes is full, and the worker is killed in the middle of a hand-back. The
connection then fails, although a successor starts at once. It must not lose bytes in silence.

`control` leaves room in the folder.
"""

import os

from rig import commands
from rig.pair import CONTROL, run
from scenarios.worker_kills import does_a_kill_cost_a_connection, pass_and_kill, state_folder  # noqa: F401


def main():
    notes = f"{state_folder()}/live/hand-backs"
    commands.until(lambda: os.path.isdir(notes), 10, "the folder for notes")
    commands.run("mount", "-t", "tmpfs", "-o", f"nr_inodes={100 if CONTROL else 1}", "none", notes)
    try:
        return does_a_kill_cost_a_connection()
    finally:
        commands.run("umount", "--lazy", notes)


run(main)
