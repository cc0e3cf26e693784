"""Checks the holders*.pml exhaustively with spin, and that each planted bug is found."""

import subprocess
from pathlib import Path

import pytest

TWO_PROCESSES = ["BYTES=3"]
THREE_PROCESSES = ["PROCESSES=3", "BYTES=1", "SLOTS=1"]


def search(folder, *defines, name="holders.pml", flags=("-DCOLLAPSE",), options=()):
    """Returns the verifier's output."""
    model = Path(__file__).with_name(name)
    subprocess.run(["spin", "-a", *(f"-D{define}" for define in defines), model], cwd=folder, check=True)
    subprocess.check_call(["cc", "-O1", "-w", "-DSAFETY", *flags, "-o", "pan", "pan.c"], cwd=folder)
    return subprocess.run(["./pan", "-m100000", *options], cwd=folder, capture_output=True, text=True).stdout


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


def search_idle(folder, *defines):
    """The parent may be killed anywhere, which rules out the reduction and the check of end states."""
    return search(folder, *defines, name="holders_idle.pml", flags=["-DNOREDUCE"], options=["-E"])


def test_an_idle_child_gets_every_byte(tmp_path):
    output = search_idle(tmp_path)
    assert "errors: 0" in output and "not completed" not in output and "too small" not in output, output
    assert "pan:1: assertion violated" in search_idle(tmp_path, "SHOW_RINGS")


@pytest.mark.parametrize(
    "bug",
    ["MARK_GOES_FIRST", "STORE_NOT_SWAP", "RESEND_BESIDE_CHILD", "PARENT_LEAVES", "NO_WAIT_FOR_RESEND",
     "OLD_COPY_STAYS"],
)
def test_a_bug_beside_an_idle_child_is_found(tmp_path, bug):
    assert "pan:1: assertion violated" in search_idle(tmp_path, f"BUG_{bug}")


@pytest.mark.parametrize(
    "bug", [None, "WRITE_IS_NOT_SHOWN", "CHILD_IS_NOT_BARRED", "PROOF_IS_NOT_READ_AGAIN"]
)
def test_only_a_planted_bug_lets_a_parent_overtake_its_childs_resend(tmp_path, bug):
    output = search(tmp_path, f"BUG_{bug}", name="childs_resend.pml", flags=["-DNOREDUCE"], options=["-E"])
    assert ("pan:1: assertion violated" if bug else "errors: 0") in output and "too small" not in output


@pytest.mark.parametrize("bug", [None, "NO_SECOND_LOOK", "LOOK_BEFORE_FREEZE"])
def test_only_a_planted_bug_lets_a_takers_hand_back_swallow_a_call(tmp_path, bug):
    output = search(tmp_path, f"BUG_{bug}", name="holders_taken.pml")
    assert ("pan:1: assertion violated" if bug else "errors: 0") in output and "too small" not in output


def test_a_resent_byte_comes_once_and_in_its_place(tmp_path):
    output = search(tmp_path, name="last_byte.pml")
    assert "errors: 0" in output and "not completed" not in output and "too small" not in output, output
    assert "assertion violated (seen>=written)" in search(tmp_path, "SHOW_RESEND", name="last_byte.pml")


@pytest.mark.parametrize("bug", ["NO_SEAL", "NO_TURN", "SPILL_IS_OVERLOOKED", "NO_FREEZE", "STORE_NOT_SWAP"])
def test_a_bug_in_resending_is_found(tmp_path, bug):
    assert "pan:1: assertion violated" in search(tmp_path, f"BUG_{bug}", name="last_byte.pml")
