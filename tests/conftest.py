"""Fixtures for every whole-system test. The classes behind them are in tests/support."""

import contextlib
import io
import os
import shutil
import tempfile
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness", "migrator")

from harness import Lab, raise_descriptor_limit  # noqa: E402
from rig.evidence import new_mark, print_evidence  # noqa: E402

CTEST_SKIPPED = 77

raise_descriptor_limit()
os.environ.update(new_mark())


@pytest.fixture
def make_lab():
    """make_lab(hosts, vms) brings up a lab with a name of its own, which is taken down after the test."""
    with contextlib.ExitStack() as stack:
        yield lambda *size, **options: stack.enter_context(Lab(*size, **options))


@pytest.fixture
def lab(make_lab):
    """vm0 and vm1 on host0, vm2 and vm3 on host1."""
    return make_lab(2, 2)


@pytest.fixture
def folder():
    """A temporary folder that, unlike tmp_path, every user may write in."""
    path = Path(tempfile.mkdtemp(prefix="nearwire-test-"))
    path.chmod(0o1777)
    yield path
    shutil.rmtree(path, ignore_errors=True)


def pytest_exception_interact(report):
    """This comes before the fixtures are taken down."""
    with contextlib.redirect_stdout(io.StringIO()) as evidence:
        print_evidence()
    report.sections.append(("The test's processes", evidence.getvalue()))


def pytest_sessionfinish(session):
    """Lets ctest report a run in which every test was skipped as skipped, not as passed."""
    outcomes = session.config.pluginmanager.get_plugin("terminalreporter").stats
    if session.exitstatus == 0 and "skipped" in outcomes and "passed" not in outcomes:
        session.exitstatus = CTEST_SKIPPED
