import os
import tempfile
from pathlib import Path

import pytest
from harness import BUILD
from real_host import run


@pytest.fixture(scope="module")
def package():
    with tempfile.TemporaryDirectory(prefix="nearwire-package-") as folder:
        run("cpack", "-B", folder, cwd=BUILD)
        os.chmod(folder, 0o755)
        [made] = Path(folder).glob("nearwire_*.deb")
        yield made
