import sys
import tempfile
from pathlib import Path

import pytest
from harness import TEST_BIN

sys.path.append(str(Path(__file__).parents[1] / "vms"))


@pytest.fixture(scope="module")
def rig():
    from domains import LibvirtRig

    with tempfile.TemporaryDirectory(prefix="nearwire-libvirt-") as folder:
        Path(folder).chmod(0o755)  # for QEMU's user
        with LibvirtRig(Path(folder), [TEST_BIN / "stream_peer"]) as made:
            yield made
