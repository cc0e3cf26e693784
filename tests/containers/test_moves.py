"""Runs moves.py with Debian's CRIU on Debian's kernel, since that CRIU fails on newer kernels."""

import contextlib
import io
import re
from pathlib import Path

import pytest
from emulator import run_on_debians_kernel
from harness import PYTHON

HERE = Path(__file__).resolve().parent
NAMES = re.findall(r"^def test_(\w+)", (HERE / "moves.py").read_text(), re.MULTILINE)


@pytest.mark.parametrize("name", NAMES)
def test_on_debians_kernel(name):
    # A host's folder cannot lie on an overlay, which that machine's root is.
    in_memory = ["sh", "-ec", 'mount -t tmpfs tests /mnt; TMPDIR=/mnt exec "$@"', "sh"]
    test = [PYTHON, "-B", "-m", "pytest", f"{HERE}/moves.py::test_{name}"]
    assert run_on_debians_kernel(*in_memory, *test, cores=1) == 0


def test_a_connection_returns_to_rings_on_a_younger_machine(tmp_path):
    with contextlib.redirect_stdout(io.StringIO()) as output:
        status = run_on_debians_kernel(HERE / "between_boots.sh", "dump", cores=1)
    assert status == 0, output.getvalue()
    images = tmp_path / "images"
    images.write_text("\n".join(re.findall(r"^images (\S+)", output.getvalue(), re.MULTILINE)))
    assert run_on_debians_kernel(HERE / "between_boots.sh", "restore", images, cores=1) == 0
