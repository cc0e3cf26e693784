"""What the hook does with the calls of splicer.py."""

import errno
import socket
import subprocess
from pathlib import Path

import pytest
from harness import PYTHON, wait_until

PINS = Path("/sys/fs/bpf/nearwire")
SPLICER = PYTHON, "-IS", Path(__file__).with_name("splicer.py")


@pytest.mark.parametrize(
    "case, outcome, counted",
    [
        ("splice_from", "1000 bytes, then EOF", {"calls_turned_back"}),
        ("splice_behind_ring", "ab", {"calls_turned_back"}),
        ("splice_into", "abc", {"calls_turned_back"}),
        ("sendfile", "abc", {"calls_turned_back"}),
        ("seen_calls", "b", set()),
        ("io_uring_splice", "0 bytes, then ECONNRESET", {"calls_refused"}),
        ("copy_without_proc", "1000 bytes, then EOF", set()),
    ],
)
def test_call(lab, caught, case, outcome, counted):
    assert lab.run("vm1", *SPLICER, lab.addr("vm0"), case, timeout=300).stdout.strip() == outcome
    assert caught() == counted


def has_stopped_answering():
    with socket.socket() as any_socket, pytest.raises(OSError) as answer:
        any_socket.getsockopt(socket.IPPROTO_TCP, 0x4E58)
    return answer.value.errno != errno.EALREADY


def test_rings_that_are_older_than_the_hook_get_their_guard_with_the_next_worker(lab):
    (PINS / "on_option").unlink()
    wait_until(has_stopped_answering, "the hook to stop answering", 120)
    client = lab.start("vm1", *SPLICER, lab.addr("vm0"), "splice_later", stdin=subprocess.PIPE)
    client.wait_for_output("on rings", 300)
    lab.cli("backstop", "attach")
    lab.cli("lab", "kill-agent", "host0")
    lookup = "bpftool", "map", "lookup", "pinned", PINS / "entries", "key", *client.output().split()[:8]
    wait_until(lambda: subprocess.run(lookup, capture_output=True).returncode == 0, "the guard", 120)
    assert "1000 bytes, then EOF" in client.finish()
