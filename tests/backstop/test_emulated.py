"""The hook acts on a whole machine, so its tests run on Debian's kernel in QEMU."""

from pathlib import Path

import pytest
from emulator import run_on_debians_kernel
from harness import PYTHON

PARTS = {
    "lsm": (["splices.py", "calls.py"], ""),
    "traced": (["splices.py", "calls.py"], "lsm=capability"),
    "programs": (["programs.py"], ""),
}


@pytest.mark.parametrize("part", PARTS)
def test_there(part):
    names, boot_options = PARTS[part]
    files = [Path(__file__).parent / "inside" / name for name in names]
    command = [PYTHON, "-B", "-m", "pytest", "-v", "--durations=5", *files]
    machine = {"cores": 2, "in_turns": True, "boot_options": boot_options}
    assert run_on_debians_kernel(*command, timeout=1100, **machine) == 0
