"""How a script ends. No accident, such as a failed import, gives the status that says that the bug shows."""

import contextlib
import sys
import traceback
from pathlib import Path

from rig.evidence import print_evidence

RIGHT, NOT_SET_UP, BUG_SHOWS, MISSED, NO_RINGS = 0, 2, 11, 12, 13
WITNESS = "ring_witness.fifo"  # beside the script's folder, while tests/bugs/ring_witness.py watches it
CONTROL = "control" in sys.argv[1:]  # The script leaves its trigger out.
PLAIN = "plain" in sys.argv[1:]  # It keeps the trigger, and runs its programs on plain TCP.


class NotSetUp(Exception):
    pass


class Missed(NotSetUp):
    """The trigger came outside the moment that it aims at, so the run says nothing. The runner starts another."""


def need(condition, what):
    if not condition:
        raise NotSetUp(what)


def call_witness():
    """Waits until it has looked for ring bytes for the last time. Programs and agents may be ended afterwards."""
    with contextlib.suppress(FileNotFoundError):
        (Path(__file__).parents[2] / WITNESS).read_bytes()


def judge(case):
    """Returns the script's exit status. `case` returns 0 or False if the product is right, 1 or True if the bug shows."""
    try:
        status = {0: RIGHT, 1: BUG_SHOWS}.get(case(), NOT_SET_UP)
    except Exception as error:
        traceback.print_exc()
        status = MISSED if isinstance(error, Missed) else NOT_SET_UP
    call_witness()
    if status in (NOT_SET_UP, BUG_SHOWS):
        print_evidence()
    print({RIGHT: "RIGHT", BUG_SHOWS: "WRONG"}.get(status, "COULD NOT BE SET UP"), flush=True)
    return status
