"""From 1.50, libuv changes its epoll sets through io_uring, unseen by libc. Debian's Node is older."""

import shutil
import subprocess

import pytest
from harness import BUILD, skip_for_want_of
from ordeal import PEERS, PORT, SERVER, endure_checker


@pytest.fixture
def node():
    prefix = BUILD / "tests" / "recent-node"
    program = prefix / "bin" / "node"
    if not program.exists():
        if not shutil.which("micromamba"):
            skip_for_want_of("micromamba, to install a recent Node from conda-forge")
        create = ["micromamba", "create", "--yes", "--quiet", "--prefix", prefix]
        subprocess.run([*create, "-c", "conda-forge", "nodejs>=24", "libuv>=1.50"], check=True)
    return program


def test_node_with_libuv_1_50(node, lab):
    version = lab.run(SERVER, node, "--print", "process.versions.uv").stdout
    assert [int(part) for part in version.split(".")[:2]] >= [1, 50]
    endure_checker(lab, "http", lab.serve(SERVER, PORT, node, PEERS / "http_echo.js", PORT))
