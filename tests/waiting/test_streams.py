"""A fast stream's two ends try one core, and never meet it."""

import os
import subprocess
from pathlib import Path

from harness import PYTHON, wait_until

STREAM = Path(__file__).with_name("stream.py")
PORT = 7000


def test_a_streams_ends_share_a_core_and_lose_nothing_when_one_leaves(lab):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    reader = lab.serve("vm0", PORT, PYTHON, STREAM, PORT, **pipes)
    writer = lab.start("vm1", PYTHON, STREAM, PORT, lab.addr("vm0"), **pipes)
    lab.wait_for_ring_traffic()

    def share_a_core():
        cores = os.sched_getaffinity(reader.pid)
        return len(cores) == 1 and cores == os.sched_getaffinity(writer.pid)

    wait_until(share_a_core, "a seat", timeout=120)
    lab.migrate("vm0", "host1")
    written = writer.communicate("stop\n")[0]
    assert reader.communicate()[0] == written
    assert written.endswith(f" {sorted(os.sched_getaffinity(0))}\n")
