"""Checks closing.pml exhaustively with spin, and that each planted bug is found."""

import pytest
from test_claim import search


@pytest.mark.parametrize("defines", [[], ["FULL"]], ids=["unread", "full"])
def test_the_peer_meets_a_reset_only_where_tcp_sends_one(tmp_path, defines):
    output = search(tmp_path, *defines, name="closing.pml")
    assert "errors: 0" in output and "not completed" not in output and "too small" not in output, output


@pytest.mark.parametrize(
    "defines",
    [
        ["BUG_NO_RESET_WITH_RELATIVES"],
        ["BUG_FAILED_EXEC_KEEPS_RESET"],
        ["BUG_SHUT_AT_ONCE"],
        ["BUG_CHILD_KEEPS_RESET"],
        ["BUG_NO_SECOND_LOOK"],
        ["BUG_NO_SECOND_LOOK_AT_BYTES"],
        ["BUG_GIVE_UP_WITHOUT_ROOM", "FULL"],
        ["BUG_PROOF_BESIDE_HEIR", "FULL"],
    ],
    ids=lambda defines: defines[0],
)
def test_a_planted_bug_is_found(tmp_path, defines):
    assert "pan:1: assertion violated" in search(tmp_path, *defines, name="closing.pml")
