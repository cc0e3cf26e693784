"""What a running part of the last release would misread has a new version, so the upgrade replaces it."""

import re
import subprocess

import pytest
from releases import REPOSITORY

LAST_RELEASE = "83b94e26"


def git(*words):
    return subprocess.check_output(
        ["git", "-c", f"safe.directory={REPOSITORY}", "-C", REPOSITORY, *words], text=True
    )


@pytest.mark.parametrize(
    "part, file, version",
    [
        ("src/sockets/tickets.bpf.c", "src/sockets/tickets.bpf.c", r"int nearwire_reply(\d+)\("),
        ("src/protocol/channel", "src/protocol/channel/layout.hpp", r"kLayoutVersion = (\d+);"),
        ("src/protocol/wire", "src/protocol/wire/messages.hpp", r"kVersion = (\d+);"),
    ],
)
def test_a_changed_part_has_a_higher_version(part, file, version):
    texts = git("show", f"{LAST_RELEASE}:{file}"), (REPOSITORY / file).read_text()
    then, now = (int(re.search(version, text)[1]) for text in texts)
    assert now > then or not git("diff", "--name-only", LAST_RELEASE, "--", part)
