"""From 1.50, libuv changes its epoll sets through io_uring, unseen by libc. Debian's Node is older."""

from harness import conda_program
from ordeal import PEERS, PORT, SERVER, endure_checker


def recent_node():
    return conda_program("node", "nodejs>=24", "libuv>=1.50")


def test_node_with_libuv_1_50(lab):
    node = recent_node()
    version = lab.run(SERVER, node, "--print", "process.versions.uv").stdout
    assert [int(part) for part in version.split(".")[:2]] >= [1, 50]
    endure_checker(lab, "http", lab.serve(SERVER, PORT, node, PEERS / "http_echo.js", PORT))
