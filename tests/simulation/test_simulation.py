"""Builds the simulation of the real channel code: as it is, with sanitizers, and with bugs planted in it."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

HERE = Path(__file__).parent
SOURCE = HERE.parents[1] / "src"
DEVIATIONS = "4" if os.environ.get("NEARWIRE_LONG") else "3"
SIMULATION = ["-DNEARWIRE_SIMULATION", HERE / "explore.cpp"]

# The file, the text as it is, and the text with the bug.
BUGS = {
    "no seal check": ("writer.hpp", "return tail.open() &&", "return (tail.word & Tail::kArmed) != 0 &&"),
    "no check of the TCP count": ("writer.hpp", "ring_->tcp_taken.load() == sent", "true"),
    "a store for the swap": (
        "writer.hpp",
        "if (!ring_->tail.replace(tail.word, (tail.word & kKept) | position)) return false;",
        "ring_->tail.store((tail.word & kKept) | position);",
    ),
    "disarming over unseen records": (
        "reader.hpp",
        "if (Tail{word}.written() != collected_) return false;",
        "",
    ),
    "a chunk freed while it is read": (
        "reader.hpp",
        "head_.offset = static_cast<uint16_t>(count);",
        "head_.offset = count; give_back(*view_->channel, {head_.chunk, chunks_for(head_.length)});",
    ),
    "an owner's read without a swap": (
        "reader.hpp",
        "!ring_->consumed.replace(consumed_, (consumed_ + done) & kPositionMask)",
        "ring_->consumed.store(consumed_ + done), false",
    ),
    "a recall of a ring that is not frozen": (
        "recall.hpp",
        "ring.consumed.fetch_or(Ring::kFrozen);",
        "ring.consumed.load();",
    ),
    "a resumed recall that starts again": (
        "recall.hpp",
        "uint32_t sent = *given - writer.given.load();",
        "uint32_t sent = 0;",
    ),
    "two recalls at once": ("recall.hpp", "if (is_others || ", "if ("),
    "a clean close in the middle of a recall": (
        "recall.hpp",
        "if (outcome != Recall::kNoRoom) socket.restore_linger();",
        "socket.restore_linger();",
    ),
    "a run on a frozen ring": ("recall.hpp", " || is_frozen(ring) || has_unread(ring)", ""),
    "a thaw that repeats bytes": ("reader.hpp", "(sent > 0 && !pass(sent))", "false"),
    "a chunk taken without a swap": (
        "pool.hpp",
        "if (!channel.free_chunks[block].replace(free, rest)) return kNoChunk;",
        "channel.free_chunks[block].store(rest);",
    ),
    "a block reclaimed while in use": (
        "host.hpp",
        "return channel.free_chunks[block].compare_exchange(granted, 0);",
        "return (channel.free_chunks[block].exchange(0) & granted) != 0;",
    ),
    "no ready bit": ("waking.hpp", "word.fetch_or(uint64_t{1} << slot % 64);", "{}"),
    "a request claimed by a child": ("waking.hpp", "fetch_or(Ring::kNudged)", "exchange(0)"),
    "a nudge that leaves the futex alone": ("waking.hpp", "fetch_or(Ring::kNudged)", "load()"),
    "sleeping with bytes on TCP": ("reader.hpp", "ring_->tcp_sent.load() == taken + 1", "true"),
}


def build_and_run(folder, source, options, *arguments):
    program = folder / "program"
    compiler = ["c++", "-std=c++20", "-O2", "-g1", f"-I{source}", "-o", program, HERE / "parties.cpp"]
    subprocess.run([*compiler, *options], check=True)
    done = subprocess.run([program, *arguments], capture_output=True, text=True)
    print(done.stdout, done.stderr)
    return done


def test_every_schedule_keeps_the_stream_intact(tmp_path):
    assert build_and_run(tmp_path, SOURCE, SIMULATION, DEVIATIONS).returncode == 0


def test_no_schedule_trips_the_address_or_undefined_behaviour_sanitizer(tmp_path):
    options = [*SIMULATION, "-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    assert build_and_run(tmp_path, SOURCE, options, "2").returncode == 0


def test_real_threads_do_not_race(tmp_path):
    assert build_and_run(tmp_path, SOURCE, ["-fsanitize=thread", HERE / "threads.cpp"]).returncode == 0


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_found(tmp_path, bug):
    name, right, wrong = BUGS[bug]
    header = shutil.copytree(SOURCE / "protocol/channel", tmp_path / "protocol/channel") / name
    assert right in header.read_text(), f"{name} has changed: plant this bug in its new text"
    header.write_text(header.read_text().replace(right, wrong))
    verdict = build_and_run(tmp_path, tmp_path, SIMULATION, "2", "3").stdout
    assert "FAILED" in verdict and "proves too little" not in verdict
