"""Fixtures for tests that begin under an earlier release."""

import contextlib

import harness
import pytest
from releases import RELEASES, build_of, install


@pytest.fixture(scope="module")
def release(request):
    """It is 0.5.0 unless `begins_under` names others."""
    return build_of(RELEASES[getattr(request, "param", "0.5.0")])


def begins_under(*versions):
    return pytest.mark.parametrize("release", versions, indirect=True)


@pytest.fixture
def lab_of_release(release, folder, monkeypatch):
    """Its agents run from `folder`. Its programs and the test's commands are the release's throughout."""

    @contextlib.contextmanager
    def make(hosts, vms):
        install(release, folder)
        monkeypatch.setattr(harness, "NEARWIRE", folder / "bin" / "nearwire")
        with harness.Lab(hosts, vms) as lab:
            monkeypatch.setattr(harness, "NEARWIRE", release / "bin" / "nearwire")
            yield lab

    return make
