#!/usr/bin/python3
"""The state folder can take no note of a hand-back, and the worker is killed in the middle of one. The
connection then fails, although a successor starts at once. It must not lose bytes in silence.

`control` leaves the folder alone.
"""

from pair import CONTROL, run
from worker_kills import does_a_kill_cost_a_connection, notes_folder, pass_and_kill  # noqa: F401


def main():
    if not CONTROL:
        open(notes_folder(), "x").close()
    return does_a_kill_cost_a_connection()


run(main)
