"""Checks holders.pml exhaustively with spin, and that each planted bug is found."""

import subprocess
from pathlib import Path

import pytest

TWO_PROCESSES = ["BYTES=3"]
THREE_PROCESSES = ["PROCESSES=3", "BYTES=1", "SLOTS=1"]


def search(folder, *defines):
    """Returns the verifier's output."""
    model = Path(__file__).with_name("holders.pml")
    subprocess.run(["spin", "-a", *(f"-D{define}" for define in defines), model], cwd=folder, check=True)
    subprocess.check_call(["cc", "-O1", "-w", "-DSAFETY", "-DCOLLAPSE", "-o", "pan", "pan.c"], cwd=folder)
    return subprocess.run(["./pan", "-m100000"], cwd=folder, capture_output=True, text=True).stdout


@pytest.mark.parametrize("size", [TWO_PROCESSES, THREE_PROCESSES], ids=["two", "three"])
def test_no_state_breaks_a_promise(tmp_path, size):
    output = search(tmp_path, *size)
    assert "errors: 0" in output and "not completed" not in output and "too small" not in output, output


def test_a_child_comes_back_to_rings(tmp_path):
    assert "pan:1: assertion violated (owner==0)" in search(tmp_path, "SHOW_RING_IN_CHILD")


@pytest.mark.parametrize(
    "bug, size",
    [
        ("SAVE_WITHOUT_SEAL", TWO_PROCESSES),
        ("SAVE_WITHOUT_FREEZE", TWO_PROCESSES),
        ("STORE_NOT_SWAP", TWO_PROCESSES),
        ("IGNORE_UNMARKED", TWO_PROCESSES),
        ("FAMILY_MARK_STAYS", TWO_PROCESSES),
        ("FAMILY_MARK_FIRST", TWO_PROCESSES),
        ("NO_SECOND_LOOK", THREE_PROCESSES),
    ],
)
def test_a_planted_bug_is_found(tmp_path, bug, size):
    assert "pan:1: assertion violated" in search(tmp_path, f"BUG_{bug}", *size)
