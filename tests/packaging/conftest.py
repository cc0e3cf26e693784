import os
import tempfile
from pathlib import Path

import pytest
from harness import BUILD, sole_use_of
from real_host import run


@pytest.fixture(scope="module")
def package():
    with tempfile.TemporaryDirectory(prefix="nearwire-package-") as folder:
        with sole_use_of("install_manifest"):
            run("cpack", "-B", folder, cwd=BUILD)
        os.chmod(folder, 0o755)
        [made] = Path(folder).glob("nearwire_*.deb")
        yield made
