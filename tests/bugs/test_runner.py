"""The runner and the rigs must refuse a script that has shown nothing."""

import headers
import pytest
import run
from rig.verdict import NO_RINGS, NOT_SET_UP, RIGHT

EXCHANGES = """#!/usr/bin/python3
# Status: fixed
from rig.pair import End, connect, nw, run
def main():
    a, b = End("vm0"), End("vm1")
    {}
    return 0
run(main)
"""
COMPARISON = """#!/bin/bash
# Status: fixed
# Prints: hello
. "$(dirname "$0")/rig/lab.sh"
compare {}
exit $result
"""


@pytest.fixture
def status_of(tmp_path, monkeypatch):
    def status(text, needs_rings):
        monkeypatch.chdir(tmp_path)
        (path := tmp_path / "script").write_text(text)
        path.chmod(0o755)
        return run.run(headers.read(path), [], needs_rings)

    return status


@pytest.mark.parametrize(
    ("steps", "status"),
    [
        ("connect(a, b)", RIGHT),
        ("connect(a, b), a.kill(), b.kill()", RIGHT),
        ("connect(a, b), nw('lab', 'crash', 'host0')", RIGHT),
        ("nw('agent', 'drain'), connect(a, b, rounds=300)", NO_RINGS),
        ("nw('lab', 'migrate', 'vm1', 'host1'), connect(a, b, rounds=300)", NO_RINGS),
    ],
)
def test_rings_must_carry_bytes(status_of, steps, status):
    assert status_of(EXCHANGES.format(steps), True) == status


@pytest.mark.parametrize(
    ("command", "status"),
    [
        ("echo hello", RIGHT),
        ("./missing", NOT_SET_UP),
        ("echo hello there", NOT_SET_UP),
        ("sh -c 'echo hello; false'", NOT_SET_UP),
    ],
)
def test_plain_tcp_must_print_what_is_expected(status_of, command, status):
    assert status_of(COMPARISON.format(command), False) == status
