"""Threads that share sockets and epoll sets lose no byte and no wake-up to signals, forks or migrations."""

import subprocess
from contextlib import contextmanager

import pytest
from harness import TEST_BIN, wait_until
from migrator import Migrator

PORT = 7000

pytestmark = pytest.mark.parametrize("style", ["oneshot", "edge", "poll"])


@contextmanager
def crowd(lab, style, *options):
    server = lab.serve("vm0", PORT, TEST_BIN / "crowd", "serve", style, PORT, *options)
    ask = (TEST_BIN / "crowd", "ask", lab.addr("vm0"), PORT, *options)
    client = lab.start("vm1", *ask, stdin=subprocess.PIPE)

    def both_run():
        client.assert_running()
        server.assert_running()
        return True

    yield both_run
    client.stdin.close()
    client.finish(timeout=300)
    server.assert_running()
    assert int(client.output()) > 0


def test_through_forks_and_migrations(lab, style):
    with crowd(lab, style, "children"):
        Migrator(lab, ["vm0", "vm1"], 60).run()


def test_undisturbed(lab, style):
    """A fork or a migration wakes every sleeper, and so would hide a lost wake-up."""
    with lab.on_rings(), crowd(lab, style) as both_run:
        wait_until(lambda: both_run() and lab.totals()["shm_bytes"] > 4 << 30, "4 GiB on rings", timeout=300)
