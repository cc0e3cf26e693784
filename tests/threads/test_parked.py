"""Threads that each block on one connection lose no wake-up, and every connection returns to rings.

NEARWIRE_ROUNDS makes a longer run.
"""

import os
import random
import subprocess
import time

import pytest
from harness import TEST_BIN

PORT = 7000
ROUNDS = int(os.environ.get("NEARWIRE_ROUNDS", 8))


@pytest.fixture(params=[8, 1000])
def all_on_rings(request, lab):
    """Gives a function that returns once each connection has had another answer by ring."""
    lab.serve("vm0", PORT, TEST_BIN / "parked", "serve", PORT)
    ask = (TEST_BIN / "parked", "ask", lab.addr("vm0"), PORT, request.param)
    client = lab.start("vm1", *ask, stdin=subprocess.PIPE)

    def wait(name):
        print(name, file=client.stdin, flush=True)
        try:
            client.wait_for_output(f"all on rings: {name}\n", timeout=90)
        except AssertionError:
            print([line for line in lab.cli("ss").stdout.splitlines() if " shm " not in line])
            raise

    wait("first")
    yield wait
    client.finish()


def test_undisturbed(all_on_rings):
    """A migration wakes every sleeper, and so would hide a lost wake-up."""
    for name in range(ROUNDS):
        time.sleep(1)
        all_on_rings(name)


def test_after_migrations_and_agent_kills(lab, all_on_rings):
    seed = int(os.environ.get("NEARWIRE_SEED", random.randrange(2**32)))
    print(f"NEARWIRE_SEED={seed}")
    draw = random.Random(seed)

    def kill_an_agent_or_not():
        if draw.random() < 0.4:
            lab.cli("lab", "kill-agent", draw.choice(lab.hosts), check=False)
        time.sleep(draw.choice([0, 0.01, 0.2]))

    for name in range(ROUNDS):
        for vm in draw.choices(["vm0", "vm1"], k=2):
            kill_an_agent_or_not()
            (other,) = set(lab.hosts) - {lab.host_of[vm]}
            lab.migrate(vm, other, *["--freeze-first"] * (draw.random() < 0.25))
        kill_an_agent_or_not()
        all_on_rings(name)
