"""`nearwire demo`, on two cores."""

import os
import re
import signal
from pathlib import Path

from harness import NEARWIRE, Process, wait_until


def start_demo():
    cores = ",".join(str(core) for core in sorted(os.sched_getaffinity(0))[:2])
    return Process(["taskset", "-c", cores, NEARWIRE, "demo"])


def leftovers(demo):
    """Every process of a lab is in its cgroup, which cannot be removed while one lives."""
    name = f"bench{demo.pid}"
    cgroups = Path("/sys/fs/cgroup")
    places = [Path("/run/nearwire/labs"), cgroups, cgroups / "unified"]
    return [path for place in places for path in place.glob(f"*{name}")]


def test_the_demo_shows_each_path_and_leaves_nothing():
    demo = start_demo()
    output = demo.finish(timeout=300)
    print(output)
    shares = [int(share) for share in re.findall(r"(\d+)%$", output, re.MULTILINE)]
    redis, larkspur = shares[:4], shares[4:]
    for tcp, rings, away, back in (redis, larkspur):
        assert tcp == 0
        assert away < min(rings, back)
        assert min(rings, back) > 90
    assert re.search(r"cores used.*\n +Plain TCP .* 1\.0x .*\n +Nearwire .*\dx ", output)
    assert re.search(r"Verified [\d,]{9,} bytes", output)
    assert not leftovers(demo)


def test_ctrl_c_leaves_nothing():
    demo = start_demo()
    demo.wait_for_output("Plain TCP")
    # Each path has a fresh lab, and the first is taken down just after that line.
    wait_until(lambda: len(leftovers(demo)) == 2, "a lab")
    os.killpg(demo.pid, signal.SIGINT)
    assert demo.wait(30) == 1
    assert "interrupted" in demo.output()
    assert not leftovers(demo)
