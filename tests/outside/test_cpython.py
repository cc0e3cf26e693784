"""CPython's own networking tests give the same results under Nearwire as without it."""

import collections
import itertools
import json
from pathlib import Path

import pytest
from harness import PYTHON, TEST_BIN, Lab

MODULES = ["test_socket", "test_ssl", "test_selectors", "test_asyncio"]
RING_COUNTS = TEST_BIN / "libring_counts.so"
RUN_SUITE = Path(__file__).with_name("run_suite.py")


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    """Starts every module both ways, each in a VM of its own. They mostly sleep."""
    with Lab(1, 2 * len(MODULES)) as lab:
        started = {}
        for vm, (module, plain) in zip(lab.host_of, itertools.product(MODULES, (True, False))):
            folder = tmp_path_factory.mktemp(module)
            command = [PYTHON, "-B", RUN_SUITE, RING_COUNTS, f"test.{module}", "report.json"]
            process = lab.start(vm, *command, plain=plain, env={"NEARWIRE_EAGER": "1"}, cwd=folder)
            started[module, plain] = process, folder / "report.json"
        yield started


def report_of(process, path):
    process.finish(timeout=1200)
    return json.loads(path.read_text())


@pytest.mark.parametrize("module", MODULES)
def test_same_results(runs, module):
    kernel, nearwire = (report_of(*runs[module, plain]) for plain in (True, False))
    tally = collections.Counter(nearwire["outcomes"].values())
    on_rings, sockets = nearwire["sockets_on_rings"], nearwire["sockets"]
    print(f"{module}: {dict(tally)}; {on_rings} of {sockets} sockets used rings")
    different = dict(nearwire["outcomes"].items() ^ kernel["outcomes"].items())
    assert not different, runs[module, False][0].output()[-8000:]
    assert tally["passed"] > 50 and kernel["sockets_on_rings"] == 0
    # test_selectors makes its connections with socketpair, so it shows only that waiting is unharmed.
    assert on_rings > sockets / 4 or module == "test_selectors"
