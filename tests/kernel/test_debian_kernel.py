"""Runs part of the suite on the kernel that users of Debian have, with cgroup v2 and a login's limits."""

from pathlib import Path

import pytest
from emulator import run_on_debians_kernel
from harness import PYTHON

TESTS = Path(__file__).resolve().parents[1]
SETTINGS = ["NEARWIRE_SHARDS=4", "NEARWIRE_HANG_SECONDS=300"]
SELECTIONS = {
    "smoke": [TESTS / "kernel/smoke.py"],
    "cases": [TESTS / "differential/test_cases.py", "-k", "rings and not raw_front_end"],
}


@pytest.mark.parametrize("name", SELECTIONS)
def test_on_debians_kernel(name):
    command = ["env", *SETTINGS, PYTHON, "-B", "-m", "pytest", *SELECTIONS[name]]
    assert run_on_debians_kernel(*command) == 0
