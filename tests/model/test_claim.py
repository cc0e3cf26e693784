"""Checks claim.pml and desks.pml exhaustively with spin, and that each planted bug is found."""

import subprocess
from pathlib import Path

import pytest

# Two connections that take one slot in turn, and one that comes back to either of two.
SHARING = ["CONNECTIONS=2", "SLOTS=1", "TRIES=1"]
RETURNING = ["CONNECTIONS=1", "SLOTS=2", "TRIES=2"]


def search(folder, *defines, name="claim.pml"):
    """Returns the verifier's output. Kills rule out the reduction."""
    model = Path(__file__).with_name(name)
    subprocess.run(["spin", "-a", *(f"-D{define}" for define in defines), model], cwd=folder, check=True)
    subprocess.check_call(["cc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"], cwd=folder)
    return subprocess.run(["./pan", "-m100000"], cwd=folder, capture_output=True, text=True).stdout


@pytest.mark.parametrize("writer", ["DIALLER", "ACCEPTOR"])
@pytest.mark.parametrize("size", [SHARING, RETURNING], ids=["sharing", "returning"])
def test_no_state_breaks_a_promise(tmp_path, size, writer):
    output = search(tmp_path, *size, f"WRITER={writer}")
    assert "errors: 0" in output and "not completed" not in output and "too small" not in output, output


@pytest.mark.parametrize(
    "size, bug",
    [
        (SHARING, "JOIN_ANY_TOKEN"),
        (SHARING, "JOIN_WITHOUT_SWAP"),
        (SHARING, "OPEN_BEFORE_RESET"),
        (SHARING, "FIRST_TO_LEAVE_FREES"),
        (SHARING, "NO_LOOK_AT_HEADER"),
        (SHARING, "LOOK_BEFORE_RESET"),
        (SHARING, "CLOSE_AFTER_SEALING"),
        (SHARING, "CLAIM_A_BORROWED_SLOT"),
        (SHARING, "LOOK_BEFORE_LOAN"),
        (SHARING, "LEND_AN_AWAITED_END"),
        (SHARING, "NO_COOKIE_CHECK"),
        (SHARING, "DEAD_IS_CLEARED_FROM_CELLS"),
        (RETURNING, "SEAL_ONLY_BEFORE_LOAN"),
        (RETURNING, "CLAIM_WHILE_ON_LOAN"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_planted_bug_is_found(tmp_path, size, bug):
    assert "pan:1: assertion violated" in search(tmp_path, *size, f"BUG_{bug}")


def test_a_halted_worker_harms_no_sibling(tmp_path):
    output = search(tmp_path, name="desks.pml")
    assert "errors: 0" in output and "not completed" not in output and "too small" not in output, output


@pytest.mark.parametrize(
    "bug",
    [
        "CLAIM_BY_CLEARING",
        "CLEAR_BEFORE_RINGING",
        "CLEAR_THE_WHOLE_WORD",
        "CLEAR_ANOTHERS_CLAIM",
        "FREE_WHAT_NO_RING_HOLDS",
    ],
)
def test_a_planted_bug_among_workers_is_found(tmp_path, bug):
    assert "pan:1: assertion violated" in search(tmp_path, f"BUG_{bug}", name="desks.pml")
