"""What one warm call costs in instructions, above what it costs in libc alone.

Each limit lies just above the present count, so that no call grows unnoticed.
"""

import json
import subprocess

import pytest
from harness import TEST_BIN, wait_until


def costs(lab, has_offer=False, **options):
    program = lab.start("vm0", TEST_BIN / "count_instructions", stdin=subprocess.PIPE, **options)
    if has_offer:
        wait_until(lambda: json.loads(lab.cli("status", "--json").stdout)["hosts"][0]["offers"], "the offer")
    lines = program.finish().splitlines()
    return {name: (int(instructions), int(calls)) for name, instructions, calls in map(str.split, lines)}


# Calls that are not the guest's business. The futex is made by `syscall`, whose number is looked up.
UNRELATED = {"other_read": 20, "futex": 16}


@pytest.mark.parametrize(
    ("env", "system_calls", "most_added"),
    [
        pytest.param({"NEARWIRE_EAGER": "1"}, 0, {"send": 298, "recv": 267, "epoll_wait": 550}, id="rings"),
        pytest.param({}, 1, {"send": 50, "recv": 50, "epoll_wait": 50}, id="direct"),
        pytest.param({"ECHO_PORT": "7000"}, 1, {"send": 42, "recv": 36, "epoll_wait": 46}, id="offered"),
    ],
)
def test_a_call_stays_short(make_lab, env, system_calls, most_added):
    lab = make_lab(1, 1)
    if "ECHO_PORT" in env:
        lab.serve("vm0", 7000, "socat", "TCP-LISTEN:7000,fork,nodelay", "PIPE", plain=True)
    plain, ours = costs(lab, plain=True), costs(lab, "ECHO_PORT" in env, env=env)
    added = {name: ours[name][0] - plain[name][0] for name in ours}
    print(added)
    assert [ours[name][1] for name in most_added] == [system_calls] * len(most_added)
    assert all(added[name] <= most for name, most in (most_added | UNRELATED).items()), added
