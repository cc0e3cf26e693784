"""Checks the holders*.pml exhaustively with spin, and that each planted bug is found."""

import subprocess
from pathlib import Path

import pytest


def search(folder, *defines, name="holders.pml"):
    """Returns the verifier's output. Kills rule out the reduction and the check of end states."""
    model = Path(__file__).with_name(name)
    flag, options = ("-DNOREDUCE", ["-E"]) if name == "holders.pml" else ("-DCOLLAPSE", [])
    subprocess.run(["spin", "-a", *(f"-D{define}" for define in defines), model], cwd=folder, check=True)
    subprocess.check_call(["cc", "-O1", "-w", "-DSAFETY", flag, "-o", "pan", "pan.c"], cwd=folder)
    return subprocess.run(["./pan", "-m100000", *options], cwd=folder, capture_output=True, text=True).stdout


@pytest.mark.parametrize(
    "size", [[], ["PROCESSES=3", "SLOTS=1"], ["INCOMING", "SLOTS=1"]], ids=["two", "three", "incoming"]
)
def test_no_state_breaks_a_promise(tmp_path, size):
    output = search(tmp_path, *size)
    assert "errors: 0" in output and "not completed" not in output and "too small" not in output, output


def test_a_child_comes_to_rings(tmp_path):
    assert "pan:1: assertion violated (me==0)" in search(tmp_path, "SHOW_RING_IN_CHILD")


def test_a_parent_keeps_its_rings_beside_an_idle_child(tmp_path):
    assert "pan:1: assertion violated  !((holds[" in search(tmp_path, "SHOW_RING_BESIDE_IDLE_CHILD")


@pytest.mark.parametrize(
    "bug",
    [
        "PARENT_HAS_NO_MARK",
        "LOOK_BEFORE_MARK",
        "COUNT_BEFORE_MARK",
        "CHILD_DOES_NOT_WAIT",
        "MARK_GOES_BEFORE_RECALL",
        "AGENT_UNMARKS_A_RUN",
        "TAKE_OVER_A_RUN",
        "TAKE_OVER_FROM_THE_LIVING",
        "HAND_ON_UNMARKED",
        "HANDED_ON_FIRST",
        "CLOSE_UNMARKS_A_RUN",
        "SLOT_BESIDE_RECALL",
    ],
)
def test_a_planted_bug_is_found(tmp_path, bug):
    assert "pan:1: assertion violated" in search(tmp_path, f"BUG_{bug}")


@pytest.mark.parametrize("bug", ["DEPARTURE_UNMARKS_BYTES", "FORK_LEAVES_BYTES_UNMARKED"])
def test_bytes_with_no_mark_are_found(tmp_path, bug):
    assert "pan:1: assertion violated (bytes_mark" in search(tmp_path, "INCOMING", "SLOTS=1", f"BUG_{bug}")


def test_the_kernels_count_leaves_no_stranger(tmp_path):
    output = search(tmp_path, name="holders_counted.pml")
    assert "errors: 0" in output and "not completed" not in output and "too small" not in output, output
    assert "pan:1: assertion violated" in search(tmp_path, "SHOW_RINGS", name="holders_counted.pml")


@pytest.mark.parametrize(
    "bug",
    ["NO_SECOND_COUNT", "IGNORE_CHILDREN", "CLAIM_OUTLIVES_A_GAIN", "CLOSE_BEFORE_TABLE", "SENDER_OFFERS"],
)
def test_a_bug_in_counting_is_found(tmp_path, bug):
    assert "pan:1: assertion violated" in search(tmp_path, f"BUG_{bug}", name="holders_counted.pml")
