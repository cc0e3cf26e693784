"""A process with an io_uring keeps on rings the sockets that its submissions do not name. See uring.c."""

import pytest
from harness import TEST_BIN


def run_scene(make_lab, scene):
    """Returns the bytes that used rings, of about 2,100."""
    lab = make_lab(1, 1)
    for options in [{"plain": True}, {"env": {"NEARWIRE_EAGER": "patient"}}]:
        assert lab.run("vm0", TEST_BIN / "raw_uring", scene, **options).stdout == "passed\n"
    return lab.totals()["shm_bytes"]


@pytest.mark.parametrize(
    "scene",
    ["file", "other_socket", "other_message", "registered_socket", "closed_socket", "epoll_changes"],
)
def test_other_sockets_keep_their_rings(make_lab, scene):
    assert run_scene(make_lab, scene) > 2000


def test_dropping_redirected_code_loses_no_byte(make_lab):
    assert 50 < run_scene(make_lab, "dropped_code") <= 104


@pytest.mark.parametrize("scene", ["polled_by_kernel", "change_after_failure", "by_another_descriptor"])
def test_what_cannot_be_followed_moves_every_socket_to_tcp(make_lab, scene):
    assert 50 < run_scene(make_lab, scene) <= 100
