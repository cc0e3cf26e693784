"""Fixtures for tests that begin under each earlier release."""

import contextlib

import harness
import pytest
from releases import RELEASE_0_2_0, RELEASE_0_3_0, build_of, install


@pytest.fixture(scope="module", params=[RELEASE_0_2_0, RELEASE_0_3_0])
def release(request):
    return build_of(request.param)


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
