"""Checks deaths.pml exhaustively with spin, and that each planted bug is found."""

import pytest
from test_claim import search


def test_no_state_breaks_a_promise(tmp_path):
    output = search(tmp_path, name="deaths.pml")
    assert "errors: 0" in output and "not completed" not in output and "too small" not in output, output


@pytest.mark.parametrize(
    "bug, error",
    [
        ("A_HANG_UP_IS_A_DEATH", "assertion violated"),
        ("A_FIN_IS_A_DEATH", "assertion violated"),
        ("A_DEATH_IS_A_LOSS", "assertion violated"),
        ("NO_RECALL_BEHIND_A_FIN", "assertion violated"),
        ("LOOK_FOR_HEIR_BEFORE_FIN", "assertion violated"),
        ("LOOK_AT_ONE_NUMBER", "invalid end state"),
    ],
)
def test_a_planted_bug_is_found(tmp_path, bug, error):
    assert f"pan:1: {error}" in search(tmp_path, f"BUG_{bug}", name="deaths.pml")
