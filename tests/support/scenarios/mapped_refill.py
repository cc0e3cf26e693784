"""Gives a script the socket maps of tests/rerouting."""

import sys
from pathlib import Path

import harness

sys.path.append(str(Path(harness.__file__).parents[1] / "rerouting"))
from foreign_map import ForeignMap  # noqa: E402, F401
