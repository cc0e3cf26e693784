"""Checks the protocol's models exhaustively with spin, and that each planted bug is found."""

import os
import re
import subprocess
from pathlib import Path

import pytest

LONG = bool(os.environ.get("NEARWIRE_LONG"))
SIZES = {
    "switch": f"BYTES={5 if LONG else 3}",
    "recall": f"BYTES={3 if LONG else 2}",
    "pairing": f"DISTURBANCES={5 if LONG else 3}",
    "rerouting": f"BYTES={4 if LONG else 3}",
    "rewriter": f"BYTES={5 if LONG else 3}",
}


def search(folder, model, *defines, deadlocks=True):
    """Returns the verifier's output."""
    options = [f"-D{define}" for define in (SIZES[model], *defines)]
    for command in (
        ["spin", "-a", *options, Path(__file__).with_name(f"{model}.pml")],
        ["cc", "-O1", "-w", "-DSAFETY", "-DCOLLAPSE", "-DMEMLIM=16384", "-o", "pan", "pan.c"],
    ):
        subprocess.run(command, cwd=folder, check=True)
    verifier = ["./pan", "-m100000", *([] if deadlocks else ["-E"])]
    return subprocess.run(verifier, cwd=folder, capture_output=True, text=True).stdout


@pytest.mark.parametrize(
    "model",
    [
        ["switch"],
        ["switch", "DOORBELL"],
        ["switch", "DOORBELL", "BY_BELL"],
        ["switch", "DIRECT"],
        ["recall", "OUTSIDER"],
        ["recall", "HEIR"],
        ["recall", "FAULTS"],
        ["recall", "INTRUDER"],
        ["pairing"],
    ],
    ids="-".join,
)
def test_no_state_breaks_a_promise(tmp_path, model):
    output = search(tmp_path, *model)
    print(re.search(r"\d+ states, stored", output)[0])
    assert "errors: 0" in output and "not completed" not in output and "too small" not in output, output


@pytest.mark.parametrize("model", ["rerouting", "rewriter"])
def test_no_socket_map_or_rewriter_lets_the_ring_overtake(tmp_path, model):
    output = search(tmp_path, model, deadlocks=False)
    assert "errors: 0" in output and "not completed" not in output and "too small" not in output, output


@pytest.mark.parametrize(
    "model, bug, symptom",
    [
        (["switch"], "NO_SEAL_CHECK", "assertion violated"),
        (["switch"], "NO_COUNT_CHECK", "assertion violated"),
        (["switch"], "STORE_NOT_SWAP", "assertion violated"),
        (["switch"], "DISARM_OVER_RECORDS", "assertion violated"),
        (["switch", "DOORBELL"], "PART_BEFORE_SEAL", "assertion violated"),
        (["switch", "DIRECT"], "NO_BARRIER", "assertion violated"),
        (["switch", "DIRECT"], "NO_NOTE_CHECK", "assertion violated"),
        (["switch"], "SEAL_TRUSTS_THE_FLAG", "invalid end state"),
        (["switch"], "SILENT_SPILL", "invalid end state"),
        (["switch"], "NO_SECOND_LOOK", "invalid end state"),
        (["switch", "DOORBELL", "BY_BELL"], "NO_REQUEST_AT_CHANGE", "invalid end state"),
        (["switch", "DOORBELL", "BY_BELL"], "MARKS_BEFORE_REQUEST", "invalid end state"),
        (["recall"], "TAKE_FROM_LIVING_AGENT", "assertion violated"),
        (["recall"], "NO_COUNT_OF_CHANGES", "assertion violated"),
        (["recall"], "LINGER_OFF_FIRST", "assertion violated"),
        (["recall"], "START_AFRESH", "assertion violated"),
        (["recall"], "NO_FREEZE", "assertion violated"),
        (["recall"], "NO_RESET_ON_CLOSE", "assertion violated"),
        (["recall"], "SPILL_BEHIND_RING", "assertion violated"),
        (["recall"], "NO_THAW", "assertion violated"),
        (["recall"], "THAW_SKIPS_TWICE", "assertion violated"),
        (["recall"], "PART_BEFORE_FREEZE", "assertion violated"),
        (["recall", "HEIR"], "RECALL_STRANDED", "assertion violated"),
        (["recall", "HEIR"], "LATE_RUN_STAYS", "assertion violated"),
        (["recall", "HEIR"], "RUN_BEGINS_AFTER_SEAL", "assertion violated"),
        (["recall", "FAULTS"], "FREE_BEFORE_ARRIVAL", "assertion violated"),
        (["recall", "FAULTS"], "TRUST_NEW_COUNT", "assertion violated"),
        (["recall", "FAULTS"], "PROBE_BEFORE_VERDICT", "assertion violated"),
        (["recall", "FAULTS"], "ONE_PACKET", "invalid end state"),
        (["recall", "INTRUDER"], "EMPTY_RING_ENDS_UNCHECKED", "assertion violated"),
        (["recall", "INTRUDER"], "SEAL_EXCUSES_BYTES", "assertion violated"),
        (["recall", "INTRUDER"], "RESET_BEHIND_FIN_IS_UNSAID", "assertion violated"),
        (["rerouting"], "NO_LOOK_AT_SENT", "assertion violated"),
        (["rerouting"], "NO_LOOK_FOR_WRITERS_MAP", "assertion violated"),
        (["rerouting"], "NO_LOOK_AT_RECEIVED", "assertion violated"),
        (["rerouting"], "NO_LOOK_AT_QUEUE", "assertion violated"),
        (["rerouting"], "CANCELLING_MAP_LEAVES", "assertion violated"),
        (["rewriter"], "NO_WAIT_FOR_ACKNOWLEDGEMENT", "assertion violated"),
        (["rewriter"], "NO_LOOK_AT_FIRST_BYTE", "assertion violated"),
        (["pairing"], "NO_COOKIE_CHECK", "assertion violated"),
        (["pairing"], "ENABLE_BEFORE_MAPPED", "assertion violated"),
        (["pairing"], "PAIR_WHILE_DEPARTING", "assertion violated"),
        (["pairing"], "NO_RECOVERY", "assertion violated"),
        (["pairing"], "NO_HANG_UP_AFTER_RESTART", "assertion violated"),
        (["pairing"], "SEAL_EVERYTHING", "assertion violated"),
        (["pairing"], "ADOPT_ONLY_WHEN_CALLED", "assertion violated"),
        (["pairing"], "NO_REVIEW_OF_SLOTS", "assertion violated"),
        (["pairing"], "KEEP_AN_UNANSWERED_GRANT", "assertion violated"),
    ],
)
def test_a_planted_bug_is_found(tmp_path, model, bug, symptom):
    output = search(tmp_path, *model, f"BUG_{bug}", deadlocks=symptom == "invalid end state")
    assert f"pan:1: {symptom}" in output
