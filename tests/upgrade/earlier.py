"""Fixtures for tests that begin under the last release."""

import contextlib

import harness
import pytest
from releases import RELEASE_0_4_0, build_of, install


@pytest.fixture(scope="module")
def release():
    return build_of(RELEASE_0_4_0)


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
