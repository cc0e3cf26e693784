"""Running programs keep their rings under the agent of a later release, which says more than they know."""

import contextlib
import os
import signal
from pathlib import Path

import harness
from agent_helpers import channels_of, host0, start_echo, wait_for_path


def files_of(pid):
    files = {}
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            files[os.readlink(link)] = link
    return files


def test_a_guest_passes_over_what_it_does_not_know(monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", os.environ["LATER_RELEASE"])
    with harness.Lab(1, 2) as lab:
        monkeypatch.delenv("LD_PRELOAD")
        worker = host0(lab)["worker_pid"]
        assert "later_release" in Path(f"/proc/{worker}/maps").read_text()
        client = start_echo(lab)
        wait_for_path(lab, "vm0", "shm")
        channels = channels_of(client.pid)

        with open(files_of(client.pid)["/memfd:nearwire-mailbox (deleted)"], "r+b", buffering=0) as mailbox:
            os.pwrite(mailbox.fileno(), b"\xff", 7)  # the highest eight notices
        os.kill(worker, signal.SIGHUP)
        harness.wait_until(lambda: host0(lab)["worker_pid"] != worker, "the next worker")
        wait_for_path(lab, "vm0", "shm")
        assert channels_of(client.pid) == channels
        assert not any("from-a-later-release" in name for name in files_of(client.pid))
        client.finish()
