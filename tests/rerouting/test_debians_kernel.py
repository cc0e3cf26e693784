"""Socket maps differ much between kernels, so the tests that depend on their workings run on Debian's too."""

import os
from pathlib import Path

from emulator import run_on_debians_kernel
from harness import PYTHON


def test_rerouting_there():
    pytest_there = ["env", f"PYTHONPATH={os.environ['PYTHONPATH']}", PYTHON, "-B", "-m", "pytest", "-q"]
    chosen = "(first_byte and redirect) or overtake or long_read or recall or unrelated"
    chosen = f"({chosen}) and not setsockopt"  # TCP has SO_PEEK_OFF from Linux 6.9
    tests = Path(__file__).with_name("test_rerouting.py")
    assert run_on_debians_kernel(*pytest_there, tests, "-k", chosen, cores=2, in_turns=True) == 0
