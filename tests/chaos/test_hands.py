"""A short run of soak_hands.py. It has no crashes, whose deadline only a quiet machine can judge."""

import soak_hands


def test_sockets_change_hands_while_agents_fail(tmp_path):
    faults = ["kill-in-hand-back"] * 4 + ["kill-agent", "reload", "drain"]
    options = ["--seed", "1", "--seconds", "15", "--pairs", "4", "--faults", *faults]
    assert soak_hands.main([str(tmp_path / "soak"), *options]) == 0


def test_sockets_change_hands_on_unread_ring_bytes_while_agents_fail(tmp_path):
    faults = ["kill-in-hand-back"] * 4 + ["kill-agent", "reload", "drain"]
    options = ["--late", "--seed", "2", "--seconds", "15", "--pairs", "4", "--faults", *faults]
    assert soak_hands.main([str(tmp_path / "soak"), *options]) == 0


def test_passed_sockets_go_to_idle_children_while_agents_fail(tmp_path):
    faults = ["kill-agent", "kill-agent", "pause", "reload", "drain"]
    options = ["--heirs", "--seed", "3", "--seconds", "15", "--pairs", "4", "--faults", *faults]
    assert soak_hands.main([str(tmp_path / "soak"), *options]) == 0
