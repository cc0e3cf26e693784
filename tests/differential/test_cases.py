"""Runs the cases in cases/ on the kernel, and then under Nearwire in each state.

NEARWIRE_CASES narrows the run to a GoogleTest pattern, such as 'Epoll.*'. NEARWIRE_SEED repeats its choices
of how to migrate.
"""

import os
import re

import pytest
from harness import TEST_BIN
from mover import SHARDS, in_shards, new_seed, serve_migrations

PATTERNS = os.environ.get("NEARWIRE_CASES", "*").split(":")
STATES = ["kernel", "tcp", "rings", "sealed", "spilled", "migrating"]


def run_cases(make_lab, program, state):
    # With no budget, the agent refuses every offer.
    lab = make_lab(2, SHARDS, up_args=["--budget", "0"] if state == "tcp" else [])
    selection = ":".join(f"{pattern}/{state}_v?" for pattern in PATTERNS)
    seed = new_seed()

    def run_shard(shard):
        env = {"GTEST_TOTAL_SHARDS": str(SHARDS), "GTEST_SHARD_INDEX": str(shard)}
        # Both ends are in one process, so without this they are never paired.
        env |= {"NEARWIRE_EAGER": "1"} if state != "tcp" else {}
        command = [TEST_BIN / program, f"--gtest_filter={selection}", "--gtest_brief=1"]

        def start(stdin):
            return lab.start(f"vm{shard}", *command, plain=state == "kernel", env=env, stdin=stdin)

        return serve_migrations(lab, start, lambda _: f"vm{shard}", seed + shard)

    runs = in_shards(run_shard)
    failures = "".join(run.output() for run in runs if run.returncode != 0)
    if any(run.returncode != 0 for run in runs):
        pytest.fail(failures, pytrace=False)
    passed = sum(int(re.search(r"PASSED +\] (\d+)", run.output())[1]) for run in runs)
    print(f"{passed} cases passed")
    assert passed > 0


@pytest.mark.parametrize("state", STATES)
def test_libc_front_end(make_lab, state):
    run_cases(make_lab, "differential", state)


@pytest.mark.parametrize("state", STATES)
def test_raw_front_end(make_lab, state):
    run_cases(make_lab, "differential_static", state)
