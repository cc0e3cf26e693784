"""Runs `nearwire bench` for the tests."""

import json
import subprocess

from harness import NEARWIRE

# A connection moves to rings after a few calls, so a warm-up is counted in requests.
SMALL = ["--vms", 4, "--connections", 60, "--concurrency", 8, "--warmup", 0.3, "--warmup-requests", 300]
BRIEF = ["--rounds", 1, "--seconds", 0.3, "--settle", 0.1]


def run(*args):
    argv = [str(word) for word in (NEARWIRE, "bench", *args)]
    return subprocess.run(argv, capture_output=True, text=True, timeout=400)


def rows(*args):
    """Each row's figures by path, from a run of one round."""
    done = run(*args, "--json")
    assert done.returncode == 0, done.stderr
    print(done.stderr)
    return [{path: only for path, (only,) in row["paths"].items()} for row in json.loads(done.stdout)["rows"]]
