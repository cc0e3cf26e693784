import tempfile

import pytest
from debian_system import build_package


@pytest.fixture(scope="module")
def package():
    with tempfile.TemporaryDirectory(prefix="nearwire-package-") as folder:
        yield build_package(folder)
