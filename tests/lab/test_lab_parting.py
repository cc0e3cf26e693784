"""A migration replaces a VM's channels by copies, whatever its processes are doing."""

import json
import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest
from harness import NEARWIRE, wait_until
from lab_helpers import (LAYOUT, PAGE, Channel, channel_files, channel_inodes, is_frozen, listing, refusal,
                         start_subject, unread_bytes)


@pytest.fixture
def lab(make_lab):
    """The tests make their own channels, which no agent would know."""
    return make_lab(2, 2, up_args=["--no-agents"])


def bounce(lab, times):
    for move in range(times):
        lab.migrate("vm0", f"host{1 - move % 2}")


def state_of(process):
    return Path(f"/proc/{process.pid}/stat").read_text().rsplit(")")[1].split()[0]


def test_the_copy_has_the_bytes_in_use_and_no_others(lab):
    channel = Channel()
    moved = start_subject(lab, "vm0", "idle", channel)
    stayed = start_subject(lab, "vm1", "idle", channel)
    report = json.loads(lab.cli("lab", "migrate", "vm0", "host1", "--json").stdout)

    [copy] = channel_files(moved)
    assert copy.stat().st_ino != channel.inode and channel_inodes(stayed) == [channel.inode]
    os.pwrite(channel.descriptor, b"written after the move", LAYOUT["pool"])
    assert unread_bytes(copy) == channel.unread
    assert report["copied_bytes"] == copy.stat().st_blocks * 512 == PAGE + LAYOUT["block"]
    lab.verify()
    moved.finish()


@pytest.mark.parametrize("habit", ["idle", "threadless"])
def test_each_copy_keeps_the_advice_that_its_mapping_had(lab, habit):
    def advice():
        mappings = Path(f"/proc/{subject.pid}/smaps").read_text()
        lines = re.findall(r"nearwire-channel:.*?VmFlags:(.*?)\n", mappings, re.S)
        return [set(line.split()) & {"dc", "dd"} for line in lines]

    subject = start_subject(lab, "vm0", habit, Channel(), Channel())
    before = advice()
    assert sorted(map(list, before)) == [["dc"], ["dd"]]
    bounce(lab, 2)
    assert advice() == before


@pytest.mark.skipif(not os.path.exists("/proc/sys/vm/memfd_noexec"), reason="the setting came in Linux 6.3")
def test_vms_migrate_where_memfds_may_not_be_executed():
    """The setting belongs to a PID namespace, so the machine's own stays as it is."""
    script = 'echo 1 > /proc/sys/vm/memfd_noexec && "$0" bench "$@"'
    options = "--vms 4 --connections 60 --concurrency 8 --warmup 0.5 --seconds 1 --rounds 1 --migrations 300"
    argv = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", script, NEARWIRE, *options.split()]
    argv += ["--paths", "nearwire", "--json"]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, done.stderr
    (figures,) = json.loads(done.stdout)["rows"][0]["paths"]["nearwire"]
    assert figures["migrations"] >= 2 and figures["ring_percent"] > 0


def test_processes_of_one_vm_share_one_copy(lab):
    channels = [Channel() for _ in range(300)]
    subjects = [start_subject(lab, "vm0", "idle", *channels) for _ in range(2)]
    report = json.loads(lab.cli("lab", "migrate", "vm0", "host1", "--json").stdout)
    assert (report["channels"], report["mappings"]) == (300, 600)
    first, second = (set(channel_inodes(subject)) for subject in subjects)
    assert first == second and len(first) == 300 and not first & {channel.inode for channel in channels}
    assert set(map(unread_bytes, channel_files(subjects[0]))) == {channel.unread for channel in channels}


@pytest.mark.parametrize("habit", ["idle", "count", "churn", "vfork", "seccomp", "confined", "threadless",
                                   "leaderless", "poll"])
def test_a_process_is_not_disturbed(lab, habit):
    channel = Channel()
    subject = start_subject(lab, "vm0", habit, channel)
    seen = {channel.inode}
    for move in range(30):
        lab.migrate("vm0", f"host{1 - move % 2}")
        subject.assert_running()
        seen.update(channel_inodes(subject))
    assert len(seen) == 31
    assert unread_bytes(channel_files(subject)[0]) == channel.unread
    subject.finish()


@pytest.mark.parametrize("habit", ["idle", "threadless"])
def test_nothing_is_left_in_the_process(lab, habit):
    def outline():
        maps = [line.split()[:2] for line in Path(f"/proc/{subject.pid}/maps").read_text().splitlines()]
        return maps, os.listdir(f"/proc/{subject.pid}/fd"), os.listdir(f"/proc/{subject.pid}/task")

    subject = start_subject(lab, "vm0", habit, Channel(), Channel())
    before = outline()
    bounce(lab, 2)
    assert outline() == before


def test_a_stopped_process_stays_stopped(lab):
    channel = Channel()
    subject = start_subject(lab, "vm0", "count", channel)
    subject.send_signal(signal.SIGSTOP)
    wait_until(lambda: state_of(subject) == "T", "the stop")
    before = channel_files(subject)[0].read_bytes()[: LAYOUT["pool"]]
    bounce(lab, 3)
    wait_until(lambda: state_of(subject) == "T", "the stop")
    assert channel_inodes(subject) != [channel.inode]
    assert channel_files(subject)[0].read_bytes()[: LAYOUT["pool"]] == before
    subject.send_signal(signal.SIGCONT)
    subject.finish()


def test_no_signal_is_lost(lab):
    subject = start_subject(lab, "vm0", "signals", Channel())
    moves = threading.Thread(target=bounce, args=(lab, 30))
    moves.start()
    sent = 0
    while moves.is_alive():
        for number in (signal.SIGRTMIN, signal.SIGSTOP, signal.SIGCONT):
            os.kill(subject.pid, number)
            time.sleep(0.001)
        sent += 1
    assert f"\n{sent} signals" in subject.finish()


def test_a_process_may_be_killed_at_any_point(lab):
    survivor = start_subject(lab, "vm0", "count", Channel())
    channels = [Channel() for _ in range(100)]
    for move in range(40):
        victim = start_subject(lab, "vm0", "count", Channel(), *channels)
        killer = threading.Timer(move / 1000, victim.kill)
        killer.start()
        lab.migrate("vm0", f"host{1 - move % 2}")
        assert victim.wait(30) == -signal.SIGKILL
    survivor.finish()


def test_a_descriptor_that_is_not_yet_mapped_is_replaced(lab):
    channel = Channel()
    subject = start_subject(lab, "vm0", "unmapped", channel)
    lab.migrate("vm0", "host1")
    copy = Path(f"/proc/{subject.pid}/fd/{channel.descriptor}")
    assert copy.stat().st_ino != channel.inode and copy.stat().st_size == LAYOUT["size"]
    assert unread_bytes(copy) == channel.unread
    subject.finish()


def test_an_unsealed_channel_keeps_the_vm_where_it_is(lab):
    channels = [Channel(), Channel(sealed=False)]
    subject = start_subject(lab, "vm0", "count", *channels)
    assert "is not sealed" in refusal(lab, "lab", "migrate", "vm0", "host1")
    assert (listing(lab)["vm0"]["host"], listing(lab)["vm0"]["state"]) == ("host0", "running")
    assert set(channel_inodes(subject)) == {channel.inode for channel in channels}
    assert not is_frozen(lab, "vm0")
    subject.finish()


def test_a_scribbled_header_does_not_undo_the_agents_seal(lab):
    channel = Channel()
    os.fchmod(channel.descriptor, 0o1777)
    subject = start_subject(lab, "vm0", "idle", channel)
    os.pwrite(channel.descriptor, b"\xfe" * 64, 0)
    bounce(lab, 2)
    assert channel_inodes(subject) != [channel.inode]


def test_verify_finds_a_page_shared_between_hosts(lab):
    channel = Channel()
    start_subject(lab, "vm0", "idle", channel)
    start_subject(lab, "vm1", "idle", channel)
    lab.verify()
    start_subject(lab, "vm2", "idle", channel)
    message = refusal(lab, "lab", "verify")
    assert "shared between hosts" in message and "vm2 on host1" in message
