"""For the emulated machine only. Its tests share one hook and one lab."""

import json
import subprocess
from pathlib import Path

import pytest
from harness import NEARWIRE, TEST_BIN, Lab


@pytest.fixture(scope="session")
def lab():
    """vm0 and vm1 on host0, and a server for unseen.c in vm0."""
    assert Path("/session").exists(), "this is not the emulated machine"
    subprocess.run(["mount", "-t", "bpf", "bpf", "/sys/fs/bpf"], check=True)
    subprocess.run([NEARWIRE, "backstop", "attach"], check=True)
    with Lab(2, 2) as made:
        made.serve("vm0", 7000, TEST_BIN / "unseen", "serve")
        yield made


@pytest.fixture
def caught(lab):
    """Gives the names of the hook's counters that have risen during the test."""

    def counters():
        return json.loads(lab.cli("backstop", "status", "--json").stdout)

    before = counters()
    return lambda: {name for name, count in counters().items() if name != "sockets" and count != before[name]}
