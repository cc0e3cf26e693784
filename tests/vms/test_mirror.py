"""The differential cases, with every channel in a device's memory.

One VM has both ends of each region, at two addresses, so a connection's ends share no futex and no bell.
NEARWIRE_CASES='*' runs all the cases, which takes about ten minutes for each state but the last.
"""

import os
import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import TEST_BIN
from machines import EAGER, PATIENCE, Rig

# Those that depend most on how a reader is woken, and on the agent's finding a process's channels.
CHANGING_HANDS = "Exec.Into*:Passing.ToAnotherProcess:Child.ReadsWhatItsParentWasKilledOn*"
CHANGING_HANDS += ":SharedEpoll.ChildHearsOfOldBytes*:Taking.*"
WAKING = "Sleepers.EveryKind*:Epoll.*Sleeper*:Writing.ThreadsOnBothEnds*"
CASES = {
    "rings": f"{CHANGING_HANDS}:{WAKING}:Child.*CannotSee*",
    "sealed": CHANGING_HANDS,
    "spilled": CHANGING_HANDS,
    "migrating": "Closing.OnUnreadDataResets",
}
VMS = int(os.environ.get("NEARWIRE_SHARDS", 1))
PROGRAMS = [TEST_BIN / f"differential{part}" for part in ("", "_echo", "_echo_static", "_epoll_user")]


def run_share(vm, state, index):
    """A departure and an arrival stand for each migration that the cases ask for."""
    patterns = os.environ.get("NEARWIRE_CASES", CASES[state]).split(":")
    selection = ":".join(f"{pattern}/{state}_v?" for pattern in patterns)
    env = {"GTEST_TOTAL_SHARDS": VMS, "GTEST_SHARD_INDEX": index}
    env |= EAGER | {"NEARWIRE_HANG_SECONDS": os.environ.get("NEARWIRE_HANG_SECONDS", PATIENCE)}
    command = PROGRAMS[0], f"--gtest_filter={selection}", "--gtest_brief=1"
    with vm.start_on_socket(*command, user=0, env=env, log="/tmp/log") as requests:
        requests.settimeout(None)
        lines = requests.makefile("rb")
        while lines.readline().startswith(b"m"):
            vm.depart()
            vm.arrive()
            requests.send(b"k")
    return vm.run("cat", "/tmp/log", plain=True)


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("vms"), [*PROGRAMS, "sh", "env", "grep", "true"]) as rig:
        yield rig


@pytest.fixture(scope="module")
def vms(rig):
    return [vm for _ in range(VMS) for vm in rig.boot(rig.add_host(), 1, root_ports=11)]


@pytest.mark.parametrize("state", CASES)
def test_cases(rig, vms, state):
    with rig.without_complaints(), ThreadPoolExecutor(VMS) as pool:
        output = "".join(pool.map(run_share, vms, [state] * VMS, range(VMS)))
        print(output)
    passed = [int(count) for count in re.findall(r"PASSED +\] (\d+)", output)]
    if "FAILED" in output or len(passed) < VMS or sum(passed) == 0:
        pytest.fail("some cases failed", pytrace=False)
